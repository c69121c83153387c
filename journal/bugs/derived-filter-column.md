# A filter on a derived column disclosed a hidden row

**Found by.** An independent tester (a model), access.

**Symptom.** One write set a value and its hiding flag, which took a longer path. If the view filtered on a column
that was generated from the flag or set by a trigger, the peer sent the value.

**Cause.** The columns that an input can write omitted generated columns, a trigger's writes of its own table, chains
of triggers and foreign-key actions.

**Fix.** They are included. A generated column counts as written by every write of its table.

**Cost.** More writes of such tables wait for `Proceed`.

**Test.** `tests/protocol/test_late_inputs.py`, `tests/engine/test_completing_inputs.py`
