# A starting peer selects a writable former primary

**Found by.** A developer (a model), PostgreSQL servers, from reading.

**Symptom.** A former primary is writable again, and precedes the current one in the URL. The peer starts on it, replays the managed
rows, and stops before a transaction that had both kinds of rows. Acknowledged transactions with only unmanaged rows are missing
without an error. The other server still has them.

**Cause.** A start takes the first writable host. The log has neither the last server nor those transactions, so the former primary
looks like a restored backup.

**Fix.** Open; none was tried. A start could compare the timeline histories of all writable hosts, or refuse two of them. Either
changes the failover from a hung server, which also restarts the peer.

**Test.** `test_start_with_a_writable_former_primary_keeps_writes_or_is_refused` (`unmanaged` is an expected failure)
