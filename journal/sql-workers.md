# The SQL port in worker processes

## Problem

Half of the `production` profile's requests use the SQL port, whose relay ran on the protocol thread. Under pgbench's TPC-B on
managed tables, that thread spent 3.2 to 3.9 ms per transaction and was saturated at 232 to 286/s.

## Design

A worker owns a client's socket and its backend. It attaches an adapter to the peer's database, as a
[trial worker](trial-worker.md) does, and sends the peer only lock requests and commits. The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The worker's schema | The peer's, pickled | Reading it again: after `CREATE INDEX`, a restarted worker would lock keys that no writer locks. |
| Trials and the apply in a client's backend | The peer calls all workers, and the owner runs the whole job | Forwarding each statement costs two hops per round trip, during an apply that all commits wait for. |
| A worker that has not yet heard of an abort, a migration or a reload | The peer counts such messages in shared memory, and a statement waits until the counts agree | A round trip per statement |
| The position of a snapshot | An integer in shared memory. An old value can only cause a conflict. | |
| A cancel request at the wrong worker | Passed on through the peer as one of those counted messages, so it cannot hit a later statement | |
| Which worker accepts | One with more connections than another waits 2 ms | `SO_REUSEPORT` balances only on average, and lets a second peer bind the port. |
| A stopped worker whose session is being committed | Replaced after 5 s; the apply replays the rows | Waiting stops the member. |

## Fewer waits

An ORM's transaction waited for the peer three times before its commit, and TPC-B seven times. A lock with only the mode `WRITE`
needs no validation, so it now travels with the next request, or after 10 ms. Other row locks are requested at once, and `COMMIT`
waits for them while the backend rolls back. That leaves one wait and three.

Sending all row locks with the commit would save another message. It was rejected on paper: a reader of a key that another session
has just inserted would no longer wait, so the usual get-or-create race would end in 40001.

## What each change gains

pgbench with 8 clients on one 8-core VM, in transactions/s, three runs of 2 s each. The machine's speed drifted by 30% between
series, so compare only within a row.

| Change | Script | Before | After |
|---|---|---|---|
| One worker | TPC-B, managed | 232, 286, 237 | 619, 581, 492 |
| | ORM, shared row | 386, 427, 314 | 409, 429, 388 |
| | Its CPU time in the peer process, µs | 2,316, 2,061, 2,862 | 1,418, 1,282, 1,506 |
| Waiting without a future, two workers | Select-only | 22,574, 21,898, 21,772 | 21,872, 25,089, 25,733 |
| | TPC-B, unmanaged | 1,893, 1,963, 2,022 | 2,135, 2,091, 2,228 |
| That and fewer waits | TPC-B, managed | 431, 413, 443 | 485, 458, 480 |
| | ORM, shared row | 499, 442, 460 | 468, 458, 481 |
| Deferring a prepared `BEGIN` | TPC-B, unmanaged | 1,743, 1,763, 1,712 | 1,929, 2,051, 2,000 |

Matching a driver's usual request in one step, with smaller changes, took a `production` worker from 4,338 to 3,480 executed lines
per interactive transaction, including its share of the other requests. Its effect on the rates is within the noise.

## What remains

A managed commit is a trial, a log sync and a replay, in sequence, and TPC-B holds one of eight branch rows throughout. A single
client needs 8 to 12 ms per transaction, against 2.9 ms on unmanaged tables. The profiles of the peer and the worker are flat, with
61 to 70% of the time in the interpreter.

## Wrong guesses

- **Idle cores.** A transaction takes twice the CPU time for one client as for eight, which suggested the cost of waking a halted
  virtual CPU. With an idle-priority loop on every core, TPC-B fell to 241/s.
- **More workers for writes.** From one to three, select-only rose from 18,600 to 27,200/s, and the workers' CPU time per TPC-B
  transaction from 1.8 to 2.6 ms, for 409 against 498/s.
  Against a direct connection, four workers instead of two took select-only from 0.41x to 0.49x, and unmanaged TPC-B from 0.55x to
  0.51x. The default on 8 cores stays two.
