# A peer's connections used different PostgreSQL servers

**Found by.** An independent tester (a model), core. Another, operator's tools.

**Symptom.** After a failover, a migration logged the rows of the former or a lagging server, and undid acknowledged
writes. Queries failed while the former server was writable. Behind proxies, they kept reading it.

**Cause.** Each connection selected the first writable host, and only some checked for the writer's lock. The writer
identified its server by values that a physical replica behind a proxy shares.

**Fix.** Every other connection, and a reopened adapter, gets a `PinnedUrl`. It names the writer's address and
PostgreSQL timeline, and for scans, images and reservations the applied position. The writer reconnects there first.
Another address or timeline restarts the peer, which closes all connections.

**Rejected.** The writer's lock cannot admit scans, because a change of rules replaces it while they start. The server's
start time as its identity would restart the peer at each restart of PostgreSQL.

**Cost.** One or two more round trips per new connection. Reaching the same server at another address restarts the peer.
A starting peer and the offline commands have no writer, and still select the first writable host.

**Test.** `tests/backends/postgresql/test_server_selection.py`
