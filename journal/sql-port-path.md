# The SQL port's path at a PostgreSQL member

## Problem

An interactive booking of five statements made six round trips to its backend, or eight with an idempotency key, and 17 messages
between the app's processes. Its rows were written three times: in the session, before the returning putback, and by the apply.
The targets for TPC-B with 8 clients are 0.3x of a direct connection on managed tables, and 0.6x on unmanaged ones. **Both are missed.**
[origin-costs.md](origin-costs.md) continues from here.

## What each change gains

Bytecodes that the worker executes for `BEGIN`, `SELECT FOR UPDATE`, `UPDATE`, `INSERT` and `COMMIT`, counted with `sys.settrace`
over 200 transactions under CPython 3.11. Each row includes those above it. Timers vary the count by about 100.

| Change | Without a key | With a key | Backend round trips |
|---|---:|---:|---|
| Before | 23,790 | 27,900 | 6; 8 with a key |
| The key's `SET` and reset travel with the next request, its `SHOW` with the rollback; one `tcp_user_timeout` | 23,270 | 25,650 | 4 |
| The outcome tells whether the key was repeated, in place of a query to the peer | 23,300 | 25,130 | 4 |
| One regular expression skips the responses to the relay's own calls; no reset of a key that was empty | 21,320 | 23,370 | 4 |
| Statements are hashed only when a key needs the digest | 20,880 | 23,540 | 4 |

A transaction on unmanaged tables whose key is known to be empty neither reads nor resets it: TPC-B takes 6 round trips instead of 8.

pgbench's TPC-B with 8 clients and two workers, on 8 reserved vCPUs of a busy 32-vCPU machine, PostgreSQL 15, three alternating runs
of 3 s. CPU times are medians per transaction.

| Tables | Version | Per second | Peer, µs | Workers, µs | PostgreSQL, µs |
|---|---|---|---:|---:|---:|
| Unmanaged | Direct | 9,492, 11,470, 10,707 | | | 290 |
| | Before | 2,861, 2,703, 2,957 (0.24x to 0.30x) | 2 | 616 | 469 |
| | After | 3,471, 3,822, 3,550 (0.33x to 0.37x) | 1 | 499 | 364 |
| | After, four workers | 3,763, 3,541, 4,405 | 1 | 724 | 370 |
| Managed | Direct | 6,064, 10,375, 9,951 | | | 316 |
| | Before | 554, 595, 609 (0.06x) | 1,292 | 2,249 | 1,793 |
| | After | 570, 587, 633 (0.06x) | 1,294 | 2,184 | 1,687 |

The direct connection is 2.5 times as fast here as on the machine of `docs/performance.md`, so all ratios are lower: b4dd146 reaches
0.06x here on managed tables, and 0.13x there.

## Deferred calls

A `SET` that precedes the client's `BEGIN` in one pipeline becomes part of that transaction, and the relay's rollback would undo it.

| Option | Result |
|---|---|
| **A block of its own in front of the next request** | Chosen. It costs two more statements and no wake-up. |
| A Sync after the `SET`s | Not built. The server flushes at Sync, which can wake the worker once more. |
| Repeat the `SET`s in each transaction until one commits | Not built. The relay would have to follow each commit, rollback and `RESET`, and `VACUUM` refuses to follow another statement. |

If that block fails, for example because a cancel request arrives during it, the connection closes, as it did when the reset failed.

## Rejected: deferred locks in the commit message

Commit c25876a4 sends the last `WRITE` locks together with the commit, and falls back to an ordinary wait if they are not free. It
removes one round trip to the peer, which had overlapped with the backend's rollback anyway. The worker's bytecodes stayed at 23,290,
and TPC-B ran at 512, 544 and 590/s against 530, 554 and 565/s. That does not pay for a second way to commit.

## Rejected: trials in the open session

A booking that stays open in its backend needs no replay before its returning putback, and no switch of `session_replication_role`.
Two prototypes use the path that transactions with notifications already take. Five clusters of `production` ran at the same time on the
same cores: one app, two dispatchers, two fleets, one client worker at each app and fleet, 60 writes/s for 20 s, all verified. Figures
are CPU ms per shared write, in three runs. A fifth of those writes are bookings.

| Version | `--sql-fraction` | The app, with its PostgreSQL | The alliance |
|---|---|---|---|
| Before | 1 | 4.58, 4.95, 5.01 | 17.7, 19.3, 19.4 |
| **After** | 1 | 4.54, 4.96, 4.92 | 17.9, 19.1, 19.3 |
| Both trials and the apply in the session (508143a6) | 1 | 5.71, 6.09, 6.12 | 19.1, 20.3, 20.3 |
| Both trials in the session, then a rollback and the batched apply (97eb15c1) | 1 | 5.37, 5.70, 5.80 | 18.8, 19.9, 20.1 |
| After, HTTP only | 0 | 3.98, 4.21, 4.34 | 15.2, 16.4, 16.8 |

The open session costs 4 to 6 ms more per booking. A trial there switches to the peer's settings, sets savepoints and undoes both in
round trips of their own, and the server parses and plans each statement anew. A trial connection has the settings and the prepared
statements, and needs one round trip.

A pipelined runner for sessions would narrow that gap, and was not built. The returning trial took 1.3 ms of server time at b4dd146. If the
replay and its role switch are half of that (an estimate), they are 0.6% of the alliance's CPU time. Moving only the first trial into the worker, on a trial
connection of its own, was not built either: it would move work from the peer to the process that has more of it.

## What stands in the way

- **`production`.** With every eligible request on the SQL port, the alliance uses 2.6 ms per write more than over HTTP, which is 14%.
  At the default fraction of 0.5, a port as cheap as HTTP would therefore save about 7%. The changes above are within the noise there.
- **Managed TPC-B.** 0.3x is 3,000/s here, which leaves 2.7 ms of CPU time per transaction on 8 cores, pgbench included, and 0.33 ms on
  the peer's main thread. PostgreSQL alone takes 1.7 ms for the captured run, the table check and the replay, and the peer 1.3 ms.
- **Unmanaged TPC-B.** With 8 clients, 0.6x allows the port to add 0.5 ms to a transaction of 0.75 ms. The workers' own CPU time is 0.5 ms,
  before any queueing or wake-up for the six additional round trips.
- **The relay's profile is flat.** No function has more than 7% of the worker's bytecodes. The next step would be a plan for each
  prepared statement that replaces the general dispatch, which has about a fifth of them.

## Wrong guess

Round trips were expected to be the cost. Removing two of six saved 2% of the worker's bytecodes, because most of the relay's statements
remained and their responses still had to be parsed. The worker's CPU time follows its bytecodes, and only PostgreSQL's fell with the trips.

## The transaction's state

Of the 23 flags of `Transaction`, five described its life cycle. They are now the two machines of `lifecycle.py`, one for the block and
one for an abort by the peer, because an abort can arrive in any state of the block. Sixteen only record what statements have done, in any
combination, so they are the fields of `Effects` and not states.
