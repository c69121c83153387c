# What makes an event-loop pass slow

## Problem

The p99 of `gimlet` is two to three times its p50. The guess was that rare maintenance work stalls the busiest peers.

## Causes

Each callback above 3 ms was recorded, and attributed to the function in which it spent the most time. These are the milliseconds in such
callbacks during 12 s at 6,000/s on 32 cores (350d941, the quietest of three runs, standard p99 90 ms).

| Function | `dispatcher_1` | `fleet_1` | `app_1` | `airport_1` | `witness_1` |
|---|---|---|---|---|---|
| Sending frames | 1,362 | 523 | 240 | 359 | 113 |
| Trials | 959 | 1,104 | 169 | 547 | |
| Writing the log and starting its sync | 394 | 858 | 389 | 263 | 138 |
| The rest of the poll | 705 | 640 | 242 | 102 | 15 |
| Applies | 139 | 186 | 52 | 19 | |

Across the five nodes, indexing and expiring idempotency results added about 40 ms, SQLite checkpoints 13 and log checkpoints 8. Garbage
collections took up to 18 ms in the slower runs, and up to 44 ms on 8 overloaded cores, where a dispatcher had one every 5 s.

So the guess was wrong: a slow pass is a large batch of ordinary work, or a wait for a core. On 8 cores, a dispatcher's slow passes spent
three to four times as long in the run queue as on a core. The third row was the one that could be avoided ([log-syncs.md](log-syncs.md)).

## CPU time

On 8 overloaded cores at e0e491c, the nodes used 82% of the machine, kernel workers 8% and the load generator 6%. A sampling profile of
all nodes at 1,200/s on a busy machine (d3307be) was flat:

| Part | Share of the nodes' time |
|---|---|
| Protocol | 23% |
| Log writes and syncs | 15% |
| Receiving, decrypting and decoding frames | 14% |
| Trials | 12% |
| Encoding, encrypting and sending frames | 10% |
| HTTP requests, with their reads | 9% |
| Applies | 6% |

## What did not help

Ratios of the standard p50 on 8 saturated cores. The first group ran once on each of 6 or 13 machines, where two identical variants
differed by 12%. The second used the method of [log-syncs.md](log-syncs.md), with a standard error of 0.04.

| Attempt | Ratio |
|---|---|
| The interpreter's code in huge pages | 0.92 |
| Huge pages for heap ranges that are only 10% resident | 1.02 |
| All nodes in one scheduling group | 1.16 |
| A time slice of 2 or 50 ms instead of 10 | 1.45, 0.98 |
| A time slice of 0.5 ms for the witnesses | 1.22 |
| A lower weight for all nodes, to favour kernel workers | 1.13 |
| A lower weight for the 57 smaller fleets, selected by name | 0.84 |
| The nodes' time slice for the load generator | 0.88 |
| Direct writes in blocks of 512 bytes instead of 4,096 | 0.86 |

| Attempt | Standard | Hot |
|---|---|---|
| Timers that fire 15 ms late, to share a wake-up | 0.94 | 0.95 |
| Floor requests after 3 usual decision times instead of 1.25 | 0.95 | 0.89 |
| Commit records to two of the three witnesses | 0.92 | 0.92 |

[ordering-waits.md](ordering-waits.md) has the cost of the last two when a node is slow.

## Result: ddf7552 against e0e491c

`taskset -c CORES dejima bench gimlet --warmup 4 --duration 8 --scale 0.01 --rate RATE`, with `--processes 3` from 3,000/s on, and with
`--scale 0.04 --http-workers 1` at 6,000/s. Three alternating, verified runs on CPython 3.14, in ms. ddf7552 also includes changes to the
protocol and to memory use.

| Cores | Writes/s | Commit | Standard p50 | Standard p99 | Hot p99 |
|---|---|---|---|---|---|
| 8 | 1,500 | e0e491c | 17, 21, 20 | 36, 51, 50 | 59, 82, 73 |
| | | ddf7552 | 40, 21, 24 | 129, 48, 62 | 191, 78, 91 |
| 8 | 3,000 | e0e491c | 91, 88, 138 | 184, 203, 388 | 263, 318, 555 |
| | | ddf7552 | 198, 88, 128 | Infinite, 226, 304 | Infinite, 329, 411 |
| 32 | 3,000 | e0e491c | 15, 14, 15 | 30, 27, 30 | 49, 45, 50 |
| | | ddf7552 | 14, 14, 14 | 26, 26, 29 | 42, 43, 46 |
| 32 | 6,000 | e0e491c | 50, 30, 43 | 114, 55, 84 | 161, 84, 123 |
| | | ddf7552 | 31, 37, 35 | 61, 68, 69 | 89, 101, 99 |

The gain of 20% that the later sync had shown on 8 cores did not appear. There, the median standard p99 is 24% and 50% worse, with overlapping
ranges. The first round of ddf7552 was slow at both rates, without steal time. Three runs can neither show nor exclude a regression.
The change stays because its own comparison had 162 samples. The threshold of SQLite checkpoints was not measured by itself.

To check that the later sync costs nothing where nodes have their own cores, each of 14 nodes was pinned to two cores
(`--fleets 5 --apps 3 --dispatchers 2 --hot-origins 6`). Four alternating, verified runs:

| Measure | e0e491c | 6348d7b |
|---|---|---|
| Standard p50 at 200/s | 5.8, 5.5, 5.9, 5.2 | 5.0, 4.9, 5.5, 5.3 |
| Standard p99 at 200/s | 8.8, 9.5, 9.7, 8.0 | 9.3, 8.0, 9.8, 9.1 |
| Standard p50 at 2,500/s | 92, 23, 24, 13 | 14, 18, 14, 12 |
| Standard p99 at 2,500/s | 718, 406, 617, 153 | 471, 812, 184, 108 |
| `chain` with 48 clients, pinned alike, commits/s | 3,772, 3,413, 3,321, 3,537 | 3,835, 3,250, 3,370, 3,607 |

At 2,500/s, the load generator's cores carried one full core of work, so its single process probably set those p99s.

## Seven more pairs on 8 cores

The same commands, alternating, on a slower machine. Standard p99 in ms:

| Writes/s | e0e491c | ddf7552 | Medians | Medians of hot writes |
|---|---|---|---|---|
| 1,500 | 81, 144, 129, 66, 70, 60, 88 | 83, 89, 77, 34, 68, 54, 48 | 81, 68 | 119, 106 |
| 3,000 | Infinite twice, 554, 242, 252, 385, 296 | Infinite, 492, 344, 171, 304, 379, 407 | 385, 379 | 465, 558 |

The regression of the standard class did not repeat. On 76 machines at 3,000/s and 5 ms, three alternating runs after a first load gave:

| Variant | Standard p50 | Standard p99 | Hot p99 | First load |
|---|---|---|---|---|
| e0e491c | 46, 46, 45 | 81, 77, 80 | 134, 123, 121 | 79, hot 117 |
| ddf7552 | 43, 44, 48 | 68, 75, 84 | 110, 132, 142 | 64, hot 100 |
| ddf7552 without the later sync | 44, 48, 44 | 71, 86, 74 | 110, 132, 112 | 68, hot 104 |
