# A migration's replay changed other rows of a dumped SQLite database

**Found by.** Independent tester (a model), storage and migrations

**Symptom.** After a restore from `sqlite3 .dump`, the replay of a migration deleted another row than the migration had.

**Cause.** The logged rows were addressed by hidden rowids, which a dump renumbers. Logging a migration's rows introduced this.

**Fix.** A replaced row is addressed by its primary key, or else by all its values. Its rowid only selects among identical rows, and an inserted row gets a new rowid if its own is taken.

**Cost.** One lookup per changed row in the check. The log also has the old key, or the old row if there is none. A table without a key is scanned once per 20,000 changed rows.

**Test.** `test_replay_does_not_depend_on_hidden_rowids` in `tests/engine/test_migration_identity.py`
