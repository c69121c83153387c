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
