# Standbys lacked the direct rows of a full-text index

**Found by.** Independent tester (a model), operator's tools

**Symptom.** An FTS5 table had rows from a trigger of a managed table, and others from a direct connection or from a trigger of an
unmanaged table. The latter never reached a standby, so a switchover lost them.

**Cause.** The copy of unmanaged tables omitted each virtual table that a replay writes. Importing it at a later position than that of
its export would have removed logged rows.

**Fix.** Such a table is copied with the unmanaged ones, at exactly the export's position. The standby pauses its apply, the primary
exports, and the standby applies frames up to that position. If it has passed the position, the copy is repeated.

**Options not taken.** Replicas cannot compare an index, because FTS5's segments depend on how commits were batched. A copy of the whole
file after each direct commit needs no pause, but also has all managed tables.

**Cost.** In such a schema, each copy of direct changes includes the index, and is exported once per standby. A standby stores the log
meanwhile, and has that backlog to apply if it takes over. A former primary cannot tell whether its index has rows that were not copied
before a crash, so it does not keep its file for those alone.

**Test.** `test_index_has_direct_and_logged_rows_once_at_each_replica` in `tests/replication/test_direct_changes.py`
