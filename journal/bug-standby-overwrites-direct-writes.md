# A standby's direct writes were overwritten without a copy

**Found by.** A lead from testing, which a developer (a model) reproduced.

**Symptom.** A row that an application wrote to an unmanaged table in a SQLite standby's file disappeared with the next copy from
the primary.

**Cause.** Only a former primary compared its unmanaged tables before an import.

**Fix.** A standby records their digests after each import. If one differs before the next, it keeps its file with the suffix
`.replaced`.

**Cost.** A standby reads its unmanaged tables twice more per import. A migration that changes one also causes a `.replaced` file.

**Test.** `test_standby_keeps_its_direct_rows_before_a_copy_overwrites_them`

**Limit.** A write during an import is not detected, nor is one to a virtual table that managed tables' triggers write.
