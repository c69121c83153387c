# A restore undid an exchange of table names, a new default and a partition's constraint

**Found by.** An independent tester (a model), operator's tools. The partition's constraint: a developer (a model), restores.

**Symptom.** Two PostgreSQL tables exchanged their names while the peer was stopped. After a restore of an earlier dump, each
name had the other's rows. A column that was dropped and added with another default got its old values and default back, on
SQLite too.

**Cause.** The logged names and columns were the same before and after. The compared definitions lacked defaults and
partitions.

**Fix.** A PostgreSQL table whose triggers capture it under another name gets an image in the log. Defaults, and a
partition's own constraints and triggers, are compared like other definitions. A column that is dropped and added again with
the same type and default, as the last one, has [its own fix](restore-undoes-replaced-column.md).

**Follow-up.** An independent tester (a model), keys and restores, found two gaps. A new partition with a former one's name stopped the
replay; a partition is now identified by its name and its bound. And the replay exchanged only the rows, so views,
identity sequences and partitions stayed with the other table. `tests/operations/test_restored_renames.py` has both.

**Second fix.** The logged definitions have each managed PostgreSQL table's OID, and the names of its indexes, sequences, partitions and
views. The OID shows a rename between two headers. The dependents, whose names a dump keeps, show whether the database has that rename.
If not, the replay stops before the image and prints the renames. Tables that no dependent distinguishes still only exchange their rows.

**Option not taken.** Comparing only the dependents would also stop at a view that was redefined to read another table.

**Cost.** One image of each table that was renamed directly. A replay also stops at a directly changed default, and the
operator must repeat an exchange. One more catalog query per compilation, and those names in each log header. Not measured. Earlier
releases ignore the new entries, and an exchange is not detected if the header before it is theirs.

**Test.** `tests/operations/test_restored_server_definitions.py`, `tests/operations/test_restored_definitions.py`

**A false stop.** An independent tester (a model), restores, found one: a view is directly moved to the other table, and a migration then
exchanges the names. The restored view still depends on its first table. The check stays, because a
view on the wrong table is worse than a stop. `test_migration_exchanges_names_after_a_direct_view_change` has the expected failure.
