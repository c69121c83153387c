# A silent PostgreSQL connection went unnoticed at both ends

**Found by** independent testers (models), core and operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After its connections died without a reset, a peer waited for the writer's lock of its own former backend. | Linux sends no keepalives while a reply is unacknowledged. | The writer's and the trials' backends have a `tcp_user_timeout` of 10 s. |
| With a paused server or a stalled proxy, the status and `/health` stayed green, and no standby took over. | Only an error counted as a problem. | After 5 s without a request on the writer's connection, the peer tries a new one, and reports its failure. |
| A partner's console stayed green while a member's database was down. | That member still answered pings, and an idle partner repeated none, because it counts no ticks. | A pong says whether the sender's database has a problem, and the status pings anew and lists those partners. |

A deadline on the writer's requests was rejected, because a large commit or a migration may take any time. Scans and reading SQL sessions
get no `tcp_user_timeout`: it also ends a connection whose client pauses in a long result.

**Cost.** One connection attempt per second during a long apply or migration.

**Test.** `tests/operations/test_silent_server.py`
