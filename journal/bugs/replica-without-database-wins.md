# A replica that could not reach PostgreSQL won every election

**Found by.** An independent tester (a model), core.

**Symptom.** After a restart of the other replicas, it was promoted, stepped down and was promoted again. The peer
served nothing, although another complete replica reached the database.

**Cause.** A primary without a database verifies no standby. Among restarted replicas with equal logs, the last primary
ranked first, because `has_database` was always true on PostgreSQL.

**Fix.** `has_database` includes the result of a probe. It only breaks ties between equal logs. A replica with a longer
log still wins once, copies its log and steps down.

**Cost.** One probe before a replica listens, and one per second until it is verified and reaches the server.

**Test.** `test_standby_replaces_a_primary_that_alone_cannot_reach_postgresql[True]` in `tests/replication/test_failover.py`
