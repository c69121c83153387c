# A swapped-in table and an attached partition were not logged

**Found by.** Independent tester (a model), storage and migrations

**Symptom.** A migration renamed a loaded unmanaged table to the name of a managed one, or attached it as a partition. A restored peer lacked its rows, without a warning.

**Cause.** The apply decided by name which tables need an image, and these rows arrived under a name that was already logged.

**Fix.** The check follows tables by identity. The logged script ends with a statement that names the managed tables with such rows, and the apply records them as unlogged before it runs the script.

**Cost.** Attaching an unmanaged table logs an image of the whole partitioned table, which may have 2 GiB after compression.

**Test.** `test_table_that_replaces_a_managed_one_is_logged` and `test_attached_partition_is_logged` in `tests/engine/test_migration_identity.py`
