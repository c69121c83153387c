# A second resynchronization repeated a key update

**Found by.** Independent tester (a model), recovery

**Symptom.** Key 1 became 7, and the peer resynchronized. Both keys were then used again. After a second resynchronization,
from a newer backup, the row with key 7 had the private data of the row with key 1.

**Cause.** A copy stored no entry of the key history, so the newer backup seemed to lack that update.

**Fix.** A resynchronization ends by committing an empty entry for each transaction that it lacked. Still open: the first
history omits a deletion whose key is unused, so a second resynchronization can repeat it and lose a new row's private data.

**Cost.** One stored entry for each such transaction.

**Test.** The last two tests of `tests/protocol/test_copy_key_updates.py`; the deletion is an expected failure.
