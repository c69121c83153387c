# A second resynchronization repeated a key update

**Found by.** Independent tester (a model), recovery

**Symptom.** Key 1 became 7, and the peer resynchronized. Both keys were then used again. After a second resynchronization,
from a newer backup, the row with key 7 had the private data of the row with key 1.

**Cause.** A copy stored no entry of the key history, so the newer backup seemed to lack that update.

**Fix.** A resynchronization ends by committing an empty entry for each transaction that it lacked.
An omitted deletion needed [a further fix](second-resynchronization-repeats-deletion.md).

**Cost.** One stored entry for each such transaction.

**Test.** `tests/protocol/test_copy_key_updates.py::test_second_resynchronization_repeats_no_key_update_of_the_first`
