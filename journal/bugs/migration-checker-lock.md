# Writes were refused while a migration's checker started

**Finder.** `test_members_migrate_their_schemas_and_share_a_new_column`, on an overloaded machine

**Symptom.** Before a member's migration, shared writes were `unavailable` with `database_busy` or `database_unavailable`.

**Cause.** A peer checks an empty script first, concurrently with its writes, so that they do not wait for the child process to start.
That check took SQLite's write lock, and held it while it imported and ran the rule compiler at a low CPU priority.
On PostgreSQL, it held relation locks that blocked trials: it locks every sequence if any function calls `setval`.
Under load, this exceeded the lock timeouts of trials and applies.

**Fix.** Without a script, the check only imports its modules, and opens no database.

**Cost.** None measured.

**Test.** `test_check_without_a_script_takes_no_write_lock` in `tests/engine/test_migration.py`
