# A starting peer preferred its last server to a promoted copy

**Found by.** An independent tester (a model), failover. The fix of [the first selection bug](start-selects-former-primary.md) caused it.

**Symptom.** The peer and its server crashed together, the PostgreSQL standby was promoted, and the machine rebooted. The peer started on
the former primary. Direct readers of the promoted server missed commits, and acknowledged unmanaged rows were lost with the former primary.

**Cause.** A start accepted the last address without a look at the other hosts.

**Fix.** A start probes every address. It prefers a physical copy on a later PostgreSQL timeline that has the peer's last start. If that
copy lacks commits, it may be an asynchronous standby or a copy for inspection, so a peer with unmanaged tables waits until one of the two stops.

**Cost.** With several addresses, each start or takeover opens one connection per address, and waits 3 s for each that is silent.
The time is unmeasured.

**Limits.** A copy that lacks only transactions without managed rows is preferred, and they are lost as in any asynchronous failover.
A copy that lacks the peer's last start, or is unreachable at the start, is not selected while the last server accepts writes.

**Tests.** `test_start_prefers_a_promoted_copy_to_its_last_server`, `test_start_waits_while_a_promoted_copy_lacks_commits_of_its_source`
