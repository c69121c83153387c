# A restore gave old rows to a partition that a migration attached again

**Found by.** Independent tester (a model), operator's tools

**Symptom.** After a direct `DETACH`, direct writes and an `ATTACH` in a migration, a restored peer served the rows from before those writes.

**Cause.** A detached partition keeps its `TRUNCATE` guard, so the recording of a migration assumed that the log had its rows. For the same
reason, a large `INSERT ... SELECT` from it was logged as text.

**Fix.** The recording lists the tables that have only statement guards. If one becomes a partition, its root is logged whole. A statement
that copies from one is logged by its rows.

**Rejected, by reading.** Treating such a table as unguarded everywhere: a replay relies on the remaining guard to manage a detached
partition that `managed_tables` lists later.

**Cost.** One catalog query per migration, and an image of the whole root after such an `ATTACH` (unmeasured). A migration that copies over
32 MiB from a detached partition is refused, as for any unmanaged table.

**Tests.** `test_restore_has_the_direct_writes_of_a_partition_that_a_migration_attached_again` and
`test_restore_has_the_rows_that_a_migration_copied_from_a_detached_partition` in `tests/operations/test_restored_partitions.py`
