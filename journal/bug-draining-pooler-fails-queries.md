# Queries fail while the first of two poolers drains

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** The URL lists two proxies of one PostgreSQL server. The first stops listening and keeps its connections.
Queries that need a new connection get `storage_failure`, while the status is healthy. Release 683fc72 passes.

**Cause.** `PinnedUrl` pins the host and the port for as long as the writer's connection works.

**Fix.** None yet.

**Test.** `test_query_uses_the_second_pooler_while_the_first_drains` in `tests/operations/test_known_restores.py`
