# A restore lacks a directly attached partition

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A loaded table was attached directly to a private managed table, and an acknowledged write stored its total.
After the restore of an earlier backup, the peer was ready with that total but without the partition's rows.

**Cause.** Only a migration, or a change of the set of managed tables, logs the rows that become managed. The schema monitor
accepts any partition of a private table.

**Fix.** None yet, and none was built. The monitor could refuse writes until a restart that logs the table whole, but a table
above the size limit of an image would then keep the peer from starting. Logging only the partition needs images of parts of
a table. Attaching through the SQL port is safe.

**Cost.** None.

**Test.** `tests/operations/test_known_losses.py`: `test_restore_has_a_directly_attached_partition`, an expected failure.
