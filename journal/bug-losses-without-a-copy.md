# Losses for which no file has the rows

Found by reading the manual's limits. `tests/operations/test_known_losses.py` has an expected failure for each of the first four.

| Loss | What was done | Why it remains |
|---|---|---|
| A restore replays only the managed half of a mixed PostgreSQL transaction | Nothing | Its unmanaged rows may depend on direct writes that no log has, so logging them would not make them replayable. Managing the table is the remedy. |
| A failover lacks the direct SQLite commits of the last second | The former primary keeps them in a `.replaced` file | The application commits without the peer, which cannot delay the acknowledgement. |
| Database, log and mirror are rolled back by less than a second, unnoticed | Nothing | Noticing needs another node to store each private write's position before the reply, and private writes must continue without other nodes. A mirror process does that. |
| A backup cannot be replayed after the mirror was rebuilt | With standbys, a rebuilt replica now reads another's archive (`test_rebuilt_replica_replays_a_backup_from_the_archive_of_another`) | A mirror has the only archive. A second one on the peer's disk was not tried. |
| A backup cannot be replayed after low disk space deleted segments | Nothing | A disk that is too small for the retention must drop segments or stop the peer. The manual promises the former. |
