# The p99 of `gimlet` on PostgreSQL

## Problem

With every member on PostgreSQL, the p99s were 254 and 403 ms at 3,000/s, against 35 and 53 ms at 1,000/s. No process used over two thirds of a core.

Read latency by member located the queue: a median of 22 ms at the largest fleet, and 5 to 8 ms at other busy members. That fleet's
event loop is saturated. It computes for 65% of the time, and most of the rest is blocked on its server, which CPU figures do not show.
It takes part in every hot write and over a fifth of the rides.

## What was built

1. **Copies beside SQL steps (f247448).** One own write made an origin run a whole hot batch as SQL. The other steps now use cached rows,
   and the server gets their net change. Probes share a round trip too; see [congestion.md](congestion.md).
2. **Queries on the event loop (9baccbb).** Query threads competed with the loop for the interpreter lock. The repeated short queries of a
   pass now share one round trip that does not block. One that fails, takes 10 ms or returns over 1,024 values runs again on a thread.
   The peer's CPU time per point query, in three alternating runs on CPython 3.11 and a loaded machine:

   | Queries at once | Threads | Pipeline |
   |---|---|---|
   | 1 | 471, 423, 340 us | 206, 231, 184 us |
   | 4 | 709, 706, 673 us | 58, 70, 58 us |

3. **Prefetching coalesced attempts (890fb50).** Only single writes shared a round trip. With 14 peers at 700/s, the largest fleet's
   round trips per trial fell from 0.88 to 0.64 (one run each). A gain in latency was not shown.

## Measurements

`dejima bench gimlet --database postgresql --scale 0.01 --rate 3000 --warmup 4` for 5 or 6 s, on 32 cores with CPython 3.14 and
PostgreSQL 15. All runs were verified. The two rows of each pair alternated on one machine.

| Version | Standard p50 | Standard p99 | Hot p50 | Hot p99 | Steal, % |
|---|---|---|---|---|---|
| Before 1 | 83, 66, 58 | 371, 187, 474 | 173, 148, 111 | 460, 250, 550 | 2.7, 0.8, 0.2 |
| With 1 | 75, 55, 54 | 373, 217, 303 | 148, 120, 102 | 487, 264, 346 | 5.2, 0.2, 0.4 |
| Before 2 | 123, 56 | Infinite, 231 | 239, 116 | 720, 349 | 13.6, 2.1 |
| With 2 | 94, 40 | 343, 164 | 157, 71 | 434, 227 | 13.3, 1.4 |
| With 3 | 96, 56, 41 | 427, 169, 147 | 161, 98, 77 | 569, 233, 191 | 14.5, 4.0, 0.2 |
| With 3 and steady bookings | 82, 58 | 213, 126 | 142, 106 | 323, 187 | 8.7, 2.0 |

The third runs of the first pair had `--http-workers 1`. Workers relay PostgreSQL queries to their peer.

## Bookings come in waves

The generator gives an arrival to a ride whose next step is due, and books only if none is. That feedback oscillates: 0 to 212 bookings per 100 ms,
with a mean of 59. Drawing a booking with probability 1/3.8 gave 37 to 85, and the last row above. Two runs with unequal steal time
do not establish a gain, and `benchmarks.latency_model` showed none (a standard p99 of 82 against 79 ms). The workload was left unchanged.

## Wrong guesses

| Guess | Result |
|---|---|
| Trials often wait for the apply's row locks | 0 to 7 lock timeouts per run. |
| The WAL that 73 members share decides the tail | It is syncing in about 80% of samples, with 6 to 8 applies waiting. By Little's law that is 2 to 3 ms per apply. |

## The lookahead restates the engine's order

`Lookahead` lists a step's statements in the order of `StepRunner` and `run_putbacks`. A dry run of the engine cannot replace it: the engine
branches on each statement's captured operations, and would run twice on the saturated loop. A test therefore compares the planned statements
with the executed ones, for ten kinds of step. It found one difference, the reject rules of a group that already shows the change,
and it failed for both of two deliberate changes to `run_putbacks`.

## What remains

The p99 still misses 100 ms, and reads at the largest fleet still take 9 ms against 3 ms elsewhere. Not tried: trials that do not block the
event loop, and queries in the HTTP workers.
