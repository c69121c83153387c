# A peer does not leave a server that hangs during a migration's check

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** The first PostgreSQL host gets SIGSTOP during the check of `migration.sql`, and the second is promoted. No
write commits in 75 s, even with a standby. Without the migration, one commits after about 30 s.

**Cause.** The check waits in `Connection.open_session`, which detects no failover. `submit_server_check` emits no job
while the runner is paused.

**Fix.** None yet.

**Test.** `test_peer_leaves_a_server_that_hangs_during_a_migration` in `tests/operations/test_known_restores.py`
