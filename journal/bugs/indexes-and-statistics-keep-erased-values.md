# Full-text indexes and planner statistics kept erased values

**Found by** a review of the journal and the manual (a model).

**Symptom.** After the erasure deadline, a deleted value was still in an FTS5 index, in `sqlite_stat4` and in `pg_stats`.

**Cause.** FTS5 records a deletion in a new segment, and only `ANALYZE` replaces samples.

**Fix.** Each sweep of a SQLite file, also at a mirror or a standby, deletes the samples and merges each index in bounded steps.
On PostgreSQL it analyzes the managed and the peer's tables that have statistics.

**Alternative.** The option `secure-delete` changes the index's format, which direct readers before SQLite 3.42 cannot read.

**Still open.** PostgreSQL keeps the statistics of an emptied table, and deleted rows in its files. Only a superuser can delete the
former, and `VACUUM FULL` would block the table. The peer cannot analyze another role's table.

**Cost.** Not measured. Each sweep rewrites every changed FTS5 index, or samples those tables. SQLite plans with `sqlite_stat1` alone.

**Test.** `tests/engine/test_derived_values.py`, `tests/operations/test_erasure.py`
