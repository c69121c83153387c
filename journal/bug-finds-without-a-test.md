# Open bugs without a test

Independent testers (models) of guards and of restarts reproduced each on real processes. No fix was tried. The causes are from reading.

| Bug | Cause |
|---|---|
| Group ab shares x, and ac and bc share y and z. A trigger of b on x increments z. An update of x and y at a commits, but z stays unchanged. | The putback of the second path also assigns the row's unchanged columns (`database/putbacks.py`). |
| After a start whose migration is refused, writes to withdrawn rows reach the partner. | `membership/installation.py` ends the withdrawal after an error too. |
| A token can replace an audit table with a quoted name, and cannot drop a table whose name is any word of an audit function. | `sessions/protection.py` matches words, since f393b689. |
| Direct DDL that waits for a killed peer's prepared transaction blocks its restart. | `server/peer_storage.py` compiles the rules before the rollback. |
| A moved row needs `--match-keys` under a partial unique index. | `membership/base_rows.py` ignores partial indexes, which matters since 6bde0d0d. |
