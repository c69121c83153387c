# Losses for which no file has the rows

Found by reading the manual's limits. `tests/operations/test_known_losses.py` has an expected failure for each.

| Loss | What was done | Why it remains |
|---|---|---|
| A restore replays only the managed half of a mixed PostgreSQL transaction | Nothing | Its unmanaged rows may depend on direct writes that no log has, so logging them would not make them replayable. Managing the table is the remedy. |
| A failover lacks the direct SQLite commits of the last second | The former primary keeps them in a `.replaced` file | The application commits without the peer, which cannot delay the acknowledgement. |
| Database, log and mirror are rolled back by less than a second, unnoticed | Nothing | Noticing needs another node to store each private write's position before the reply, and private writes must continue without other nodes. A mirror process does that. |
