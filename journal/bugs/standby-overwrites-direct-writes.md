# A standby's direct writes were overwritten without a copy

**Found by.** A lead from testing, which a developer (a model) reproduced.

**Symptom.** A row that an application wrote to an unmanaged table in a SQLite standby's file disappeared with the next copy from
the primary.

**Cause.** Only a former primary compared its unmanaged tables before an import.

**Fix.** A standby records their digests with each import, copy and migration. If one differs before the next, it keeps its file
with the suffix `.replaced`. It compares and computes them under the write lock of that change.

A virtual table that triggers of managed tables write has no stable digest. The standby keeps its file if that table has a row
that the copy lacks, unless `data_version` shows that no other connection has committed since the last import.

**Failed attempt.** The digests were first computed after the commit, so they included a direct write that followed it at once.

**Cost.** A standby reads its unmanaged tables twice per import or migration, while direct writers wait; unmeasured. After a restart
or a migration it has no `data_version` to compare, so index rows that the primary deleted can cause one needless `.replaced` file.

**Tests.** `test_standby_keeps_its_direct_rows_before_a_copy_overwrites_them`, `tests/replication/test_standby_writes.py`

**Limit.** A deletion from such a virtual table at a stopped standby is undone without a copy. It has no row to keep.
