# A transaction that a replaced primary prepared late kept its locks

**Found by** a developer (a model), from reading. The test prepares the transaction on a direct connection.

**Symptom.** A transaction that began to write after the takeover stayed prepared, with its row locks, until the next start.
No data is lost: the vote follows `PREPARE TRANSACTION`, and a replaced primary can log none.

**Cause.** The periodic check rolled back unknown transactions only if their ids preceded its start, to spare those of a successor.

**Fix.** It rolls back every unknown one. It runs on the connection with the writer's lock, and a successor prepares nothing without
that lock.

**Cost.** None.

**Test.** `tests/operations/test_replaced_primary.py::test_primary_rolls_back_what_its_predecessor_prepares_after_the_takeover`
