# Throughput of PostgreSQL members

## Problem

With every member on PostgreSQL, `gimlet` committed 899 of 3,000 writes per second on 32 cores that were 41% busy.
A peer blocked for every statement of a step but the first, and for the server's flush at every apply.
`python -m benchmarks.engine gimlet --database postgresql` counted 9.93 trial round trips for 6.11 trials per write.

A round trip costs far more than a statement, because both processes wake with cold caches. Median server CPU time per
one-row UPDATE, with the variants interleaved on a loaded machine:

| Statements per round trip | No capture | With capture |
|---|---|---|
| 1 | 206 us | 307 us |
| 32 | 31 us | 56 us |
| 32 on one row | 19 us | 42 us |
| 256 on one row | 17 us | 39 us |

## What was built

1. **Lookahead (a25d56b).** The adapter guesses all statements of a step from its inputs: client SQL, view lookups, putbacks
   and reject rules. It sends those of a whole batch at once, and reads the results step by step, so both processes work
   in parallel. The engine takes a result only for an equal statement on an equal state. After a refusal, the next window
   is twice the part that was used.
2. **Concurrent apply (48176df).** The peer sends the apply and returns to its event loop. The commits keep their locks
   until the server replies, so a trial that sees them early conflicts and runs again. A trial can now deadlock with the
   apply. Its first lock timeout is therefore 3 ms, after which it waits for the apply and runs again. A third of the
   simulator's peers apply in this way.
3. **Learned lookups (17a3a36).** Join views, union keys and the reject rules of other groups were not guessed, and each miss
   ended a window. A statement now remembers the lookups that followed it, and which of its parameters they took.
4. **Column copies on cached rows (7a84268).** A putback that only copies values into unconstrained columns runs on row images,
   as on SQLite. Commits update the cache, so a hot row needs no round trip and leaves no dead version. The cache is
   cleared every second. A table with a CHECK is excluded, because PostgreSQL evaluates every CHECK at any update.

Per shared write in the engine benchmark with 8 members (4.05 trials per write), one run each on a loaded machine:

| | Trial round trips | Trial CPU, client and server |
|---|---|---|
| 1 and 2 | 4.59 | 1,814 + 1,964 us |
| With 3 | 4.05 | 1,568 + 1,652 us |
| With 4 | 2.58 | 1,100 + 1,111 us |

The unchanged apply became 21% cheaper on the server over the same three runs, so part of the CPU gain is noise.

## What did not help

| Guess or option | Result |
|---|---|
| Rolled-back versions of a hot row slow its batches | The cost per statement is flat up to 256 steps; see above. |
| The server plans statements again and again | Only three statements of 8 members had more than the first five custom plans. |
| The remaining flush decides the tail | With `synchronous_commit = off` and a profiler attached, the p99s at 3,000/s were 309 and 439 ms, against 304 and 421. |
| Filling a new 16 MB WAL segment stalls all members | With 1 MB segments: 312 and 451 ms. |
| Capture in the trigger's body, or pass records to the function | 48 and 51 us against 56. The former loses the order of nested writes. Not kept. |
| Commit asynchronously, and confirm after a separate flush | Not built: a direct reader could see a commit disappear in a server crash. |

## What went wrong

The event loop first watched libpq's own descriptor. libpq closes it when the server crashes, and libuv then aborted the peer
without a log line. A history run with 40 faults found this; two shorter ones had not. The loop now watches a duplicate (c9466d1).

## Result

CPython 3.14 and PostgreSQL 15, all runs verified. The protocol and the runtime changed over the same commits, so these
figures do not isolate the adapter, and changes 1 and 2 were not timed apart.

`dejima bench gimlet --database postgresql --duration 10` on 32 cores, one run each:

| Commit | `--scale` | `--rate` | Commits/s | Standard p50, p99 | Hot p50, p99 | Busy |
|---|---|---|---|---|---|---|
| 48176df, 8 s, profiled | 0.01 | 2,500 | 2,542 | 88, 335 | 262, 553 | 67% |
| a02f810 | 0.01 | 3,000 | 3,037 | 71, 304 | 163, 421 | 73% |
| c9466d1 | 0.1 | 3,000 | 3,001 | 77, 254 | 179, 403 | 71% |
| c9466d1 | 0.01 | 1,000 | 999 | 18, 35 | 31, 53 | 46% |

`dejima bench chain --database postgresql --clients 1024` alternating with `python -m benchmarks.two_phase_commit`, for 4 s on
8 cores. The first run is at a02f810, the others at c9466d1.

| Keys | Two-phase commit | dejima | Ratio of medians | p50 of each |
|---|---|---|---|---|
| Uniform (baseline: 48 clients, 3 processes) | 2,888, 2,580, 2,686 | 5,710, 5,274, 5,520 | 2.06x | 17, 180 ms |
| One row (baseline: 2 clients) | 539, 503, 407 | 8,448, 8,625, 7,808 | 16.8x | 4, 118 ms |

## What remains

The p99 at 3,000/s missed 100 ms by 3x to 4x. The nodes used 15 cores, and the server about 7 by subtraction. The largest fleet
spent 29% of its time in trials, mostly waiting. [postgresql-latency.md](postgresql-latency.md) continues from here.
