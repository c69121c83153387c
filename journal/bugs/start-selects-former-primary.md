# A starting peer selected a writable former primary

**Found by.** A developer (a model), PostgreSQL servers, from reading.

**Symptom.** A former primary was writable again, and preceded the current one in the URL. The peer started or took over on it.
Acknowledged transactions with only unmanaged rows were missing without an error. `peer uninstall` also ran there.

**Cause.** A start took the first writable host. The log had neither the last server nor those transactions, so the former primary
looked like a restored backup.

**Fix.** Each start logs its server's address, PostgreSQL timeline, system identifier and the oid of the commits table. The next one
tries that address first. If it is down, a peer with unmanaged tables skips a server with the same identifier and oid on an earlier
timeline. A restored dump has another oid, and a restore at the last address is always accepted.

Refusing two writable hosts would have stopped peers that work today, and would have missed a former primary that boots first.

**Cost.** Two optional fields in the log header. With several addresses, a start or takeover opens one more connection, waits 3 s
for a last server that hangs, and a start reads the last segment again. The time is unmeasured. A physical backup from before a
failover cannot be told from the former primary: at another listed host, it needs the lost server removed from the URL.

**Limits.** The first start after an upgrade has no record.
Later fixes changed the selection: [promoted copies](start-prefers-former-primary.md) and [proxies](former-primary-behind-proxy.md).

**Tests.** `tests/backends/postgresql/test_former_primary.py`, `test_start_with_a_writable_former_primary_keeps_writes`
