# A restore undid an exchange of table names, a new default and a partition's constraint

**Found by.** An independent tester (a model), operator's tools. The partition's constraint: a developer (a model), restores.

**Symptom.** Two PostgreSQL tables exchanged their names while the peer was stopped. After a restore of an earlier dump, each
name had the other's rows. A column that was dropped and added with another default got its old values and default back, on
SQLite too.

**Cause.** The logged names and columns were the same before and after. The compared definitions lacked defaults and
partitions.

**Fix.** A PostgreSQL table whose triggers capture it under another name gets an image in the log. Defaults, and a
partition's own constraints and triggers, are compared like other definitions. A column that is dropped and added again with
the same type and default, as the last one, still leaves no trace.

**Follow-up.** An independent tester (a model), keys and restores, found two gaps. A new partition with a former one's name stopped the
replay; a partition is now identified by its name and its bound. The other is open, and no fix was tried: the replay exchanges only the
rows, so views, identity sequences and partitions stay with the other table. `tests/operations/test_restored_renames.py` has both.

**Cost.** One image of each table that was renamed directly. A replay also stops at a directly changed default. Not measured.

**Test.** `tests/operations/test_restored_server_definitions.py`, `tests/operations/test_restored_definitions.py`
