# A recovered attempt lost conflicts after an index changed

**Found by.** A lead of an independent tester (a model), concurrency control, reproduced on the simulator.

**Symptom.** A peer restarted with an undecided attempt, after a plain index was created or dropped directly. A local write
then committed although it conflicted with that attempt.

**Cause.** The attempt took back its logged locks, whose keys are named after the indexes of the earlier start.

**Fix.** It also takes its rows' keys under each new index, and a read lock on each table that it read through an index that
is gone.

**Alternatives.** Locking whole tables for every recovered attempt would stop unrelated local writes while the witnesses are
unreachable.

**Cost.** The start reads the operations of undecided attempts once more.

**Test.** `tests/protocol/test_recovered_locks.py`
