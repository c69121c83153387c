# A restore gave a replaced column its erased values

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** The last column of a table was dropped and added again at a stopped PostgreSQL peer. After the restore of an earlier dump,
the peer was `ready` and the column had its old values.

**Cause.** The log identifies a column by its name and type.

**Fix.** A header has each table's OID and highest column number. If a start finds a higher number under the same names and types, its
header records the value that all rows have in each new column: NULL, or the default that `ADD COLUMN` stored. A replay stops there
unless all rows have that value.

**Rejected, by reading.** Comparing column numbers at the replay: `pg_dump` renumbers them, so a dump from between the DDL and the start
would stop too. Logging the table whole: a table above the limit of an image could no longer start.

**Cost.** One scan per replaced column at that start and at its replay, one catalog query per opening of the database, and larger headers
(all unmeasured). Older headers have no numbers, and cause no stop.

**Limits.** A replacement goes unnoticed if it directly follows a restore or an upgrade, without a start between them (an expected failure). So does one that
writes rows, as a volatile default does: such DDL needs a migration.

**Open.** An independent tester (a model), starts and restores, found that the old values also return if the column is dropped in one stop and
added in the next, with no commit between them. The replay skips the first header, and the second start examines only tables whose columns
are unchanged. No fix was built. By reading, examining altered tables too would scan them after every `ADD COLUMN`, and would overwrite the
record of an earlier replacement that no commit follows. `test_replay_stops_at_a_column_that_was_replaced_in_two_stops` is a strict xfail.

**Tests.** `tests/operations/test_restored_offline_ddl.py`
