# A direct rewrite of a column's values went unnoticed

**Symptom.** After a direct `SET EXPRESSION`, or `ALTER COLUMN ... TYPE int USING fare * 2` on an `int`, the copies differed and the group
kept committing.

**Cause.** The schema monitor compared neither generation expressions nor anything that a rewrite to the same type changes.

**Fix.** It compares the expressions. It also stops writes until a restart when one transaction has replaced a table's file and altered a
column. `VACUUM FULL` and `CLUSTER` alter none.

**Test.** `tests/backends/postgresql/test_maintenance.py`, `tests/backends/postgresql/version_18/test_catalog.py`
