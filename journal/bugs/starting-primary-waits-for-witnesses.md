# A starting PostgreSQL primary waited for the witnesses forever

**Found by** an independent tester (a model), recovery and protocol. It was a regression of bd0f628.

**Symptom.** With one witness down, a standby took over while PostgreSQL was down, and another witness restarted. After PostgreSQL
returned, the member served nothing until the third witness was back.

**Cause.** Before each retry, the start confirmed its epoch with a majority of recovered witnesses, without a timeout.

**Fix.** After 2 s it asks every standby that could be promoted, on the connection with which that standby follows it. A standby
closes that connection before it takes over or follows another primary, so the answers confirm the epoch, as a replication round does.
If a connection has ended but all standbys are reachable, the primary gives way to a provisional election. Otherwise it asks both again.

**Cost.** While the witnesses cannot answer, each retry takes 2 s longer.

**Test.** `tests/operations/test_replaced_primary.py`
