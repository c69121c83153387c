# A hundred consumers of the change feed

## Problem

Each commit woke every stream. Each stream then queried, decoded and encoded the commit again, on threads that share the interpreter lock with the protocol.

## Choice

The feed publishes a position at intervals, and pages end there. Streams that began at different cursors thus reach equal ones, and all streams with
the same cursor and tables wait for one read. Nothing is cached, so no stream can get an event that has expired or been erased.

The interval is 10 ms plus 0.5 ms per stream. The first commit after an idle interval is published at once. Sharing alone would leave one send per
commit and stream. The two were not measured apart.

## Result

One dispatcher with two fleets on PostgreSQL, 1,000 one-row updates/s for 12 s, 100 consumers at the dispatcher, 8 cores, one verified run each.

| | p50/p99 without consumers, ms | With them | Refused | Main process | Events that a consumer had at the end |
|---|---|---|---|---|---|
| Before | 23/38 | 464/infinite | 27% | 56%, then 100% | 36% |
| After | 23/42 | 27/50 | None | 57%, then 63% | 99.6% |

## Not built

- **A cache of encoded pages.** Consumers that lag at different cursors still have their own reads, so a hundred that catch up at once cost what they did.
- **Serving the streams from the workers.** The main process still copies each page once per stream into a worker's channel. That and the one read are the 6% above.
