# A restore lost rows that were written while a partition was dropped

**Found by** an independent tester (a model), operator's tools.

**Symptom.** Clients inserted rows while an operator directly dropped their partition. The pending writes committed into the DEFAULT
partition, and the peer served them. After the restore of an earlier dump, it was ready without 24 of 29 rows. A `DETACH` had the same effect.

**Cause.** Such a write votes before the removal and is applied after it, but precedes the partition image in the log. The replay stored its
rows in the old partition, and then removed that.

**Fix.** The image also has the rows that the DEFAULT partition holds within each removed bound, and the replay replaces those.
A temporary partition turns the bound into a condition. The stored format is unchanged.

**Alternative.** An image of the whole DEFAULT partition would make each removal cost its size, and stop all writes above the size limit.

**Open.** After the replay of a `DETACH`, the detached, unmanaged table also has a copy of those rows, so one change is applied twice.
`tests/operations/test_known_partition_copies.py` is an expected failure.

**Cost.** Writes wait while the peer searches the DEFAULT partition for those rows. Speed was not measured.

**Test.** `test_restore_keeps_a_row_that_a_pending_write_stored_in_the_default_partition` in `tests/operations/test_restored_partitions.py`
