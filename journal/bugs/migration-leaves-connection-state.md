# A migration left state on the connection of a replay

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A SQLite script left a temporary table with a permanent table's name. The peer stopped, and so did every restore from
its mirror. After a script that left `legacy_alter_table` on, a restore renamed a table without its foreign keys.

**Cause.** A running peer opens a new connection after each script. It read the new schema before that, and a replay never reopens.

**Fix.** The apply drops the script's temporary objects, and restores the pragmas that can change a later statement's result.

**Cost.** About 20 statements for each migration.

**Test.** `tests/engine/test_migration_state.py`
