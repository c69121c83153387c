# A restart moved a peer to a stale promoted copy

**Found by.** An independent tester (a model), recovery.

**Symptom.** A standby was promoted while its primary stayed up. After a restart, the peer served that copy, without
unmanaged rows that it had acknowledged.

**Cause.** A regression of d032291. The selection compared positions, which unmanaged writes do not advance.

**Fix.** A peer with unmanaged tables waits whenever both servers accept writes. Open: with `managed_tables = "all"`, a
directly created table does not count as unmanaged here. Probing a silent host also adds 3 s to a takeover.

**Cost.** The operator must stop one of the servers.

**Test.** `test_start_waits_for_a_choice_between_equal_positions`
