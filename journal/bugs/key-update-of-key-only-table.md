# A table whose shared columns were all in its key rejected key updates

**Found by** an independent tester (a model), keys.

**Symptom.** With derived putbacks and a private column at the receiver, a key update got `putback_rejected`.

**Cause.** The key update was derived only together with `on_update`, which has no column to assign in such a table.

**Fix.** It is also derived if every shared column is in the key and the derived putback accepts insertions and deletions.

**Cost.** None is expected. Speed was not measured.

**Test.** `tests/protocol/test_cascaded_child_keys.py`
