# A full-text index was replayed differently from its trial

**Found by.** An independent tester (a model), rules.

**Symptom.** A trigger with `INSERT OR REPLACE` into an FTS5 table left a commit that could never be applied. A trigger that
read a row which it had just written left the index empty.

**Cause.** The apply fired a copy of the trigger while it replayed the rows. The replay's `OR ABORT` overrode the conflict
clause, the copy ran before the trigger's other rows, and `WHEN`, `UPDATE OF` and `dejima_origin()` were evaluated again on
other input.

**Fix.** The trial logs each such statement, with the values of `OLD`, `NEW` and the origin, as an operation among the rows.
Replay runs it at that point, and resolves a conflict of rowids by `REPLACE` unless it has `OR IGNORE`. Stored commits
without these operations still fire the copies, under the same conflict rule, so a blocked member starts again.

**Alternatives.** Dropping `OR ABORT` leaves an outer `INSERT OR REPLACE` and all other differences. Refusing triggers that
read tables would refuse the usual index of a text key. The shadow tables cannot be logged, because writes of FTS5 segments
do not commute.

**Cost.** A new kind of operation in the log, which earlier versions cannot replay. Each statement counts as a changed row.

**Locks.** That `REPLACE` let the later of two concurrent insertions of one rowid overwrite the earlier, where a serial order fails it.
The lock planner now reads the rowid from the logged statement and its parameters, so the log's format is unchanged. A computed rowid
is not among them, and locks all virtual tables. Logging `last_insert_rowid()` would narrow that, but only for one row, and needs a new
format. Assigned rowids conflict only with explicit ones, since replay assigns them anew.

The catalog has the columns that set each table's rowid, such as an R-tree's first (8511a147). Before, an ordinary FTS5 column named `docid` was taken for one.
Updates of a rowid lock all virtual tables. Those of an R-tree lock too, since two valid ones can combine into coordinates that no apply can store. An insertion that
its own `OR IGNORE` skipped was not logged, and so was lost after a concurrent deletion.

**Test.** `tests/backends/sqlite/test_index_triggers.py`
