# Database work as jobs

## Problem

At befe0ab the protocol called the database inside `poll`. A 1.2 s SELECT made a member unreachable, and a lock on one
private PostgreSQL table stopped about 90% of its unrelated writes. Four mechanisms compensated: `Suspension` (a thread,
while the node took no event), `start_apply` with a socket watcher, `prefetch_trials`, and partial effects.

## How a job waits

Only the last option was built. The others were rejected by reasoning, without a measurement.

| Option | Assessment |
|---|---|
| A thread per connection | Every job and every statement hands the interpreter lock back and forth, and a busy event loop keeps it for 5 ms at a time. All caches of the compiled rules would need locks. |
| A worker process | A second core for the step runner, but steps, operations and lock sets are serialized twice, and sessions need the same compiled rules. Jobs are plain data, so this stays possible. |
| `async def` through the step runner | Colors every function from the putback down, costs a coroutine per call, and cannot yield inside SQLite's progress handler. |
| Greenlets | The adapters stay blocking code that tools and tests call directly. A job that never waits finishes in the same pass. Switches happen only at known waits. |

## Validation

`model/validation.pml` has the rule and six mutants. The history is a deque of the lock sets that commits already own, so
a commit costs one append, and a trial that nothing overtook costs one comparison. A map from key to last position would
cost a Python loop per commit. Past 50,000 keys the oldest sets are dropped, and an older snapshot counts as stale. Keys that
the owner held before the trial are not validated, so a 4 s statement needs at most one more run even if the history overflows.

A predecessor must not be applied while a trial replays it, or its operations would run twice. `ApplyLatch` makes them take
turns. Closing the latch as soon as the apply is due keeps a stream of successors from starving it.

A stale trial on top of predecessors is granted their locks too. It must then fail with them, or it would keep a lock that
another attempt holds and never conflict with it again. So the link is made at the grant, and not at the execution.

## State

Deltas that arrive during a trial stay pending, so the trial's inputs cannot change under it. That also replaced the
delayed deltas of `PackedCascade`. An evaluation is a generator, because echo checks, alternatives and chunks are loops of
trials. As explicit states they would need a saved loop variable each.

An attempt has a provisional number until its first delta. Before, the gaps between numbers counted private writes.
Numbers from the clock were the other option. They leak the count of one poll, and 40 bits of microseconds last 12 days.

Votes no longer carry a row count. It only lengthened deadlines, which `Progress` now does for every slow trial and sync.

## Pipelining for every attempt

An attempt that would wait for older or decided holders runs on top of them. On a decided holder that has no risk, and saves
the wait for its order, log sync and apply. Hazard 13's deadlock then needs no floor, so its test and the `SKIP_FLOORS`
mutant run with pipelining off.

A chain still advances by one decision per link. Votes that name their dependencies would remove that, but seals and
timestamps would then depend on other attempts' outcomes. That was not built. Instead, a peer at which six attempts with
different rows queue for one lock tells their origins, which then take turns with batches. In the simulator, with 5 ms round trips, three
origins book 500 ordered claims per second that way.

## Cost

Python calls inside `protocol/` for one uncontended write over three peers and three witnesses, in the simulator: 571 at
befe0ab, and 1,294 in the first version with jobs, which polls after each of ten results. Remembering the last condition that
needed ticks, and skipping empty queues, lowered that to 1030.

P1 on SQLite adds one sync of the database between the apply and the confirmation. Locks are released before it.

## Found on the way

- A hot row's host did not probe its own neighbors while a turn was stuck. If the next turn came from the other side, the
  silent member was detected a second time, and refusals took 1.5 s. A test that had passed by timing showed it.
- A limit on the batch size that followed one slow batch shrank after every stall. It now follows the faster of the last two.
- The first lanes resumed inside libuv's socket callback, and PostgreSQL peers crashed within seconds on CPython 3.14.
  `uv__io_poll` publishes a pointer to its stack, the greenlet had overwritten that, and `remove_reader` followed it. Moving only that
  call out of the lane would have left every other close or timer exposed, so lanes resume from `call_soon`.
- Eight of 6,000 seeds lost an update. An interactive commit joined a batch behind a one-shot write of the same row. The steps of
  an attempt share their locks, so nothing conflicted, and the replay overwrote the earlier step. Interactive steps now come
  first. A change that returns to one of them could do the same to the next, so such a batch is divided.
- A trial on predecessor A needed a lock of B, and on B one of A, so it alternated without waiting. It now stops following after three such conflicts.
- The first fix of the lost update sorted the steps after their tickets and probes had been numbered, so two writes shared a step. Seven of
  about 7,000 seeds showed it.
- Turns for a contended template first took every write of that template. In the `production` profile, one ordered dispatcher thus serialized
  the bookings of all four, from about 150 per second. A template is now queued only at a peer that all its writes have reached.

## Cost on 76 machines

`minimal` on SQLite at 3,000/s, p50/p99 in ms, medians of three alternating runs:

| Version | Standard | Hot | Frames |
|---|---|---|---|
| befe0ab | 48/87 | 94/143 | 1.17 million |
| 27c952b without the sync of the database file | 59/126 | 117/192 | 1.82 million |
| 27c952b | 73/149 | 136/217 | 1.62 million |

The sync explains half of the rise of the median. The jobs, the link probes and the key digests were not measured separately.

Earlier runs, as rate or database, commit, committed writes/s, standard and hot latencies:

| Case | Commit | Committed/s | Standard | Hot |
|---|---|---|---|---|
| **700** | 37164aa | All | 76/296, **71/155**, 58/113 | 165/451, **145/237**, 93/154 |
| 1,000 | 37164aa | All | 93/547 | 258/443 |
| 1,000, with 9 to 17% steal time at the load's machine | 080240d | 652, 956, 996 | 204/infinite, 124/infinite, 109/380 | Infinite, 438/1,015, 272/554 |
| SQLite | 0988790 | All | 93/178, 70/169, 72/127 | 177/266, 144/288, 132/202 |
| SQLite | befe0ab | All | 54/94, 42/75, 49/102 | 104/155, 71/118, 85/205 |
| PostgreSQL | 0988790 | 2,437, 2,651, 2,576 | 139/infinite, 95/316, 149/684 | 66 to 84% infinite |
| PostgreSQL | befe0ab | All | 89/275, 100/271, 103/331 | 176/420, 217/527, 251/463 |
| PostgreSQL, with 9 to 11% steal time | 080240d | 2,173, 2,860, 2,280 | 3 to 16% infinite | 7 to 100% infinite |
