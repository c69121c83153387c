# The highest rates on one machine, and restarts with many keys

All runs were verified, on CPython 3.14 with default settings. The first two sections used 32 shared virtual cores, and three rounds that alternated with their baseline.

## `chain` on PostgreSQL

The goals are 4x the rate of two-phase commit on uniform keys and 30x on one row, with a p99 under 100 ms. Both are missed. The peers share one server and
take an open loop for 5 s. The baseline is a closed loop, whose p99 stayed under 25 ms.

| | Uniform keys | One row |
|---|---|---|
| Two-phase commit, one server | 2,673, 2,967, 2,824 | 488, 655, 518 |
| Two-phase commit, five servers, 64 clients | 4,493, 6,206, 4,811 | |
| The peers at a153a5f, in steps of 1,000 | 5,000, 5,000, 4,000 | 3,000, 3,000, 3,000 |

On uniform keys, an origin's protocol thread is 88% busy. At e99562b the p99 was 114 ms at 3,000/s. Writes that arrived during a trial job each got
an attempt of their own, and one slow batch suspended coalescing for a second, which overloaded the origin.

One row saturates at 4,700/s with no process above 45%. Turns are serial, and take about 210 µs per step. The origin runs one `UPDATE` and
decodes one notice for each.

## `minimal` on SQLite

Standard and hot p99 in ms. The skeleton has the same messages and syncs, but no logic.

| Writes/s | Skeleton | The peers at a153a5f |
|---|---|---|
| 2,000 | | 108/255 with 17% steal time, 40/65, 31/46 |
| 3,000 | 78/103, 45/67, 62/86 | Not run, 49/72, 44/89 |
| 4,500 | 103/143, 70/94, 80/107 | Not run, 101/159, 96/131 |

Both pass 3,000/s in the median and fail 4,500/s. The skeleton is nearer to 4,500/s although its rounds waited longer for the host's cores, so its limit is probably higher.

## A restart with a day of idempotency keys

`python -m benchmarks.restart_with_keys` gives each origin 20 million keys. Commits per second of 48 clients, in one run on 8 noisy virtual cores:

| | Restart with few keys | With 20 million | The load begins after | Its first three seconds | Later |
|---|---:|---:|---:|---|---:|
| PostgreSQL | 1,088 | 1,451 | 5.1 s | 1,493, 1,691, 1,531 | 1,235 |
| SQLite | 1,592 | 1,470 | 6.7 s | 1,343, 1,346, 1,361 | 1,539 |

About 3 s of that delay is the start of the load generator. The keys were in the page cache. PostgreSQL's key filter would need hours to be rebuilt, but its
absence no longer shows, probably because the lookups of one pass share an asynchronous job.
