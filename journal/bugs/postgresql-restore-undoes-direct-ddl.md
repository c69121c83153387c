# A PostgreSQL restore undid direct DDL

**Found by.** A developer (a model), restores, from [the same bug on SQLite](restore-drops-reconfigured-ddl.md).

**Symptom.** Constraints, unique indexes, triggers, a trigger function and the filter of a view behind a share were changed while
the peer was stopped, or before a migration. After the restore of an earlier dump, the peer served with the old definitions.

**Cause.** The replay compared only columns.

**Fix.** The peer records those definitions whenever it has compiled its rules. A replay stops at a recorded change that the
database lacks, and prints it. The comparison ignores the names of constraints and indexes, and
[what a dump rewrites](restore-compares-rewritten-definitions.md).

**Option not taken.** The replay does not run the DDL, because the peer's role need not own the tables.

**Cost.** One more catalog query per compilation, and the compressed definitions in each log header; unmeasured. The operator must
repeat such DDL before the peer starts. A dump from an earlier release is not compared for changes before the upgrade.

**Test.** `tests/operations/test_restored_server_definitions.py`
