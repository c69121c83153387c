# What a write costs at its origin

## Problem

At full size the apps were the weakest machines ([time-table-workers.md](time-table-workers.md)). The targets were 0.6 of b4dd146's CPU time per write
of `production`, and for TPC-B with 8 clients 0.3x of a direct connection on managed tables and 0.6x on unmanaged ones. **The last is nearly met, and the others are missed.**

Managed TPC-B had not regressed. On the same 8 cores, c519235f reached 0.07x three times, and b4dd146 0.05x to 0.06x. Its published 0.13x is from a machine whose direct connection is a third as fast.

## Where an app's time goes

`production` with one app, two dispatchers and four fleets at 375 writes/s, which is an app's share of the peak. One verified run at c519235f, CPython 3.11, PostgreSQL 15.

| Process | CPU µs per shared write | Wake-ups |
|---|---:|---:|
| Main | 1,673 | 5.5 |
| Two port workers; the SQL relay is about three quarters of it | 831 | 4.5 |
| Trial worker | 898 | 2.8 |
| PostgreSQL: clients' backends | 279 | 1.5 |
| PostgreSQL: trials, trials after a role switch, applies, reads and checks | 378, 308, 216, 100 (sampled) | 5.0 |

An interactive status update of six requests, in exact counts:

| Process | Bytecodes | Calls | Wake-ups |
|---|---:|---:|---|
| Port worker | 26,500 | 961 | 14: six from the client, four from the backend, three lock replies and the outcome |
| Main | 45,600 | 1,692 | Five from workers, and those of the protocol |
| Trial worker | 6,000 | 183 | One job, with one round trip |

No function has over 6% of a process's bytecodes. The same call to `pickle` takes 4 µs in a loop, and 40 µs after a pause that displaces the caches.
So the cost follows the amount of code that a wake-up touches.

## What each change gains

Bytecodes in the port worker, and pgbench with 8 clients and two workers on 8 vCPUs, as a ratio to the direct connection in three alternating runs of 2 s.
Each row includes those above it.

| Change | Local write | Query | Unmanaged block of five | Unmanaged TPC-B; the workers' µs | Select-only |
|---|---:|---:|---:|---|---|
| Before (24f3e366) | 24,230 | 1,593 | | 0.32, 0.33, 0.31; 570 | 0.39, 0.37, 0.38 |
| Ordinary statements skip the checks for settings, cursors and shared tables; one regular expression per result (7aa2f4c9) | 19,580 | | 11,416 | 0.37, 0.39, 0.36; 426 | 0.42, 0.45, 0.40 |
| Socket callbacks forward what needs no lock (4bba2e57) | 20,000 | 751 | 4,835 | 0.59, 0.47, 0.64; 287 | 0.54, 0.56, 0.50 |
| The limit: two Python processes that only copy bytes | | | | 0.77, 0.79, 0.73 | 0.67, 0.66, 0.70 |

The machine was shared, and the third row's runs were the noisiest. Just before its last edit, that version reached 0.57, 0.57 and 0.59.
PgBouncer reaches 0.75x to 0.8x. Three or four workers did not help the second row: 0.34x to 0.43x, for 570 and 696 µs.

In `production`, three alternating pairs of the first and the third row ran on an overloaded machine. The app's port worker took 445, 545 and 474 µs per write before,
and 411, 465 and 467 after. The alliance's total varied by far more than that.

A forwarded block has no `Transaction`, because creating and ending one costs about as much as two forwarded statements. It keeps its requests and responses, and
replays them through the relay's own bookkeeping when anything else happens. A coroutine in place of the callbacks was estimated at 0.5x, and not built.
A transaction with a key pays 400 bytecodes for the forwarder's failed attempt at its `BEGIN`.

### Capture

Server µs for one `UPDATE` of a booking with its audit row, in a trial. These are medians of 15 runs, with eleven variants interleaved on cold caches.

| Variant | µs |
|---|---:|
| Before, twice | 401, 390 |
| No search for a hiding table without a temporary schema. That also saves a debug message, and its parsing, per row. | 390 |
| And `RAISE SQLSTATE` in place of an expression | 378 |
| And only three of the eight `SET` clauses. Rejected: without `search_path`, callers with different paths would make the server plan the function again. | 371 |
| And no options on an empty key function | 354 |
| None of the peer's triggers | 209 |

025c044c has all but the rejected row. Most of the rest is the `WHEN` condition, which the server parses for each statement. A shorter one would replace every trigger at the upgrade.

## Measured, and not built

| Option | Gain |
|---|---|
| No role switch before a returning putback | That trial takes 835 µs in the server, and 653 with triggers on and cached plans. |
| Replaying only the tables that the putback reads; no view lookup; no sentinels | 101, 110 and 40 µs of those 835, on a fifth of the writes |
| Plain tuples in the pickles of trial jobs | Up to 25 of 50 µs per call on cold caches, and nothing for some. Pickling is 6% of a busy origin's main thread. |
| Pinning an app's processes to cores, in four ways, alternating each second | The main thread took 1,446 to 1,518 µs instead of 1,531, and waited up to 51 µs longer for its core. |

Two options were rejected on paper.

- **No table check for a session's rows.** DDL that has queued behind the session runs right after its rollback, and only that check notices it.
- **Deferring the lock of an inserted key.** A reader of that key would no longer wait, as in [sql-workers.md](sql-workers.md). Only keys from sequences could wait, which saves one request of three.

## What stands in the way

- **`production`.** At d8e7ec4d, under CPython 3.14, the relay is 1.1 of 15.2 ms per write in this layout, and the capture triggers a fifth of PostgreSQL's 4.0 ms. Removing both entirely would save 13%.
- **Managed TPC-B** stays at 0.07x to 0.08x. 0.3x allows 2.5 ms per transaction with 8 clients. The main thread alone computes for 1.0 ms of each, so it saturates at 0.1x.
  Each transaction also waits in turn for four lock requests, a trial, the log's sync and the server's commit, while it holds one of eight branch rows.

## Wrong guesses

The role switch discards every cached plan, and its connection took nearly as much server time as all other trials together. Planning looked like the cause.
But the same statements without the switch are only 22% cheaper, because the member's triggers and foreign keys then run.

Creating the `Transaction` of a forwarded block looked like pure bookkeeping. But during a change of rules it also aborted that transaction, and so sent a `ROLLBACK` behind
the running request: a `COMMIT` that had succeeded was answered with `ROLLBACK`. The first tests aborted only an idle block. 74ab3bb0 fixed it.
