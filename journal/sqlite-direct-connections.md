# What other connections can do to a SQLite member

Guard triggers stop INSERT, UPDATE and DELETE. Three other things got past them.

| Problem | Options | Chosen |
|---|---|---|
| An incremental blob write fires no trigger, so copies differed. | Compare digests after every foreign commit: a scan per write of an exempt table. An index that calls a function of the peer: it would also break VACUUM and `.dump` restores. | An index `(0) WHERE 0`. `sqlite3_blob_open` refuses to write any column of a table with an expression index. |
| VACUUM renumbered hidden rowids, so the log no longer fitted the mirror's snapshot. | Store a new snapshot after each VACUUM: commits can precede it, and backups stay broken. | The same index, since VACUUM keeps the rowids of an indexed table. That is not documented, and `.dump` renumbers anyway, so replay also falls back to finding the row by its exact values. |
| A new expression index failed at apply, because a column copy runs no SQL in its trial. | Treat the index as a schema change: an outage for routine work. | Column copies run as SQL while such an index exists. An index that appears after the vote blocks the apply, which is repeated. |

Both effects of the index were checked with SQLite 3.40.1 and 3.55.0. Its cost was below the noise of a loaded machine: two
alternating runs of 200,000 statements in memory took 2.0 and 1.3 µs of CPU time per insert without it, and 2.0 and 1.8 µs with
it. Updates took 2.3 and 2.1 µs without, and 1.5 and 2.0 µs with. Updates and deletions in tables with hidden rowids lost their bulk
replay, because the fallback needs the result of each statement.

## Full-text indexes

Capturing an FTS table's shadow tables would make all writes conflict on its structure row. Capturing its logical writes would
need a new kind of logged operation. Instead, the trigger statements that write a virtual table run again whenever their
table's operations are replayed. They also run in the trial, so their errors refuse the write before the vote.
