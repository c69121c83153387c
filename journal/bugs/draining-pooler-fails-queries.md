# Queries failed while the first of two poolers drained

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** The URL listed two proxies of one PostgreSQL server. The first stopped listening and kept its connections.
Queries that needed a new connection got `storage_failure`, while the status was healthy. Release 683fc72 passes.

**Cause.** `PinnedUrl` pinned the host and the port for as long as the writer's connection worked.

**Fix.** If that address refuses a connection, another one of the URL serves if its server has the same start time. After a
restart of the server, the writer holds an advisory lock on the earlier value, because other processes keep their copy of the URL.

**Cost.** Such a connection takes one refused attempt and one probe more. The time is unmeasured. The SQL port changes its
address at the periodic check after a refusal, so logins fail until then.

**Limit.** From reading: after a restart of the server, a reconfiguration during the drain releases that lock, and restarts the peer.

**Test.** `tests/backends/postgresql/test_second_host.py`
