# A refused reconfiguration kept its migration, or stopped the peer

**Found by.** Independent tester (a model), operator's tools

**Symptom.** One command ran a migration and managed a table that a direct transaction had locked. It reported a refusal, but the script had
committed. If the script had renamed a shared column, the peer exited.

**Cause.** The guards change after the migration. Their lock timeout refused the files, and the peer compiled its former views again.

**Fix.** The check of the migration takes the locks that the guards will need, and refuses before any effect. If a lock is taken after the
check, the installation waits for it. After any other error, the peer keeps the views that are in effect, and says that the script was applied.

**Cost.** Writes wait for a direct transaction that begins between the check and the installation.

**Test.** `test_migration_is_refused_with_files_that_manage_a_locked_table` in `tests/operations/test_migrated_clients.py`
