# A replaced primary expired a valid cursor

**Found by.** Independent tester (a model), standbys

**Symptom.** A former primary that had been paused answered 410 to a cursor of its successor, so the consumer would reload
everything.

**Cause.** The refusal came from its own history, without the confirmation of its epoch that every read has.

**Fix.** `cursor_expired` and a cursor past the end wait for that confirmation, and become `not_primary` without it.

**Cost.** None measured.

**Test.** `tests/replication/test_outages.py::test_replaced_primary_does_not_expire_a_cursor_of_its_successor`
