# A restart moved a peer to a stale promoted copy

**Found by.** An independent tester (a model), recovery.

**Symptom.** A standby was promoted while its primary stayed up. After a restart, the peer served that copy, without
unmanaged rows that it had acknowledged.

**Cause.** A regression of d032291. The selection compared positions, which unmanaged writes do not advance.

**Fix.** A peer with unmanaged tables waits whenever both servers accept writes. The first fix read only the configuration, but with
`managed_tables = "all"` a directly created table is unmanaged too. The probe now also asks the server for a table without guards.

If that server is unreachable, such a peer uses the other one, as the manual promises for a failover. It then lacks later direct
changes, like any asynchronous standby. Probing a silent host adds 3 s to a takeover.

**Cost.** The operator must stop one of the servers.

**Tests.** `test_start_waits_for_a_choice_between_equal_positions`, `test_start_waits_while_a_promoted_copy_lacks_a_directly_created_table`
