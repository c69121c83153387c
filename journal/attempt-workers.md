# Workers that evaluate attempts

## Problem

At 3,000 writes/s of `production`, `dispatcher_1`'s main thread was 92% busy while its machine had idle cores
([time-table-batches.md](time-table-batches.md)). [multi-core-layouts.md](multi-core-layouts.md) chose workers and a sequencer. Its prototype had no
lock queues, pipelining, ranges, coordinators, seals or reconfiguration, and those are what that dispatcher spends its time on.
How do they all run in several processes, with each piece of logic written once?

## Options

| Question | Planned | Built | Why |
|---|---|---|---|
| A small peer | A sequencer and worker 0 exchange the same messages through a queue | The main process is a whole `Peer`, and calls its components | No count in `tests/costs` changes. Sessions, large transactions, reconfigurations and restarts need no asynchronous form. |
| Locks | Only the sequencer has a table | Each worker has a `LockTable` for its own attempts, and confirms each granted set | Pipelining and ranges read the holders' executions. They run unchanged. |
| Decisions | The worker decides, and tells the sequencer | The sequencer has a `RemoteAttempt` with the locks and the revisions, and alone learns decisions | Seals, queries, trims, checkpoints, vouching and the status find it among the attempts, and needed no change. |
| A worker's death | Wait for its exit, restore its attempts as after a restart, and seal | Ignore its further requests, and vote to abort | A `FAILED` attempt already means "an earlier revision may still commit". A worker that still runs can send only what a slow network could. |
| Configuration | The sequencer sends each change | `Stop`, and `Start` with all of it | No worker has a second code path for a change. |
| A worker's own attempts | It runs the ballots | It sends `Propose` | The sequencer then knows whether an orphan may have been proposed. |

Two further designs were rejected on paper.

- **Validate after the deltas have left.** That saves the round trip of `Lock`. But a stale trial or a conflict would abort the attempt at all members,
  and wound-wait would need a second form for that.
- **Hand out revision numbers ahead.** The worker could then vote without `Durable` telling it the number. But a log that has lost revision 9 and kept 10
  would pass the start-up check, which knows only the last revision.

## What needs care

- **Two lock tables.** The sequencer ignores conflicts between the attempts of one worker, so the worker must keep an attempt's locks at least as long.
  A wait at the sequencer appears in the worker as a lock of a stand-in owner, so the attempt votes `BLOCKED` and wound-wait works across both tables.
- **Moves.** An attempt whose first `Lock` conflicts with the attempts of one other process returns its deltas, and begins again there. So the writes of a hot row, and the
  cancellations of a contended range, gather where they can pipeline or join the batches, without any table of hot keys. Each owner counts its votes from a higher base.
- **The apply latch.** A trial that replays predecessors must not overlap their apply. Asking the worker before each apply would put every commit behind the slowest worker.
  So the trial asks: `Pin` costs one more round trip, and only for such trials.
- **Own floors.** A peer requests a floor from itself whenever its own attempt blocks a commit. The sequencer grants that for a worker's batch, and raises the proposal's timestamp.

## Wrong guesses

- **Each worker can detect failures by itself.** With every pong sent to all of them, 11 scripted scenarios failed once they had workers. Each worker lost
  its own attempts before it avoided an absent member, a hot row's refusal took 0.6 s instead of 0.2 s, and the status missed slow links. The main process
  now pings for all, and sends `Health` when its findings change.
- **A reconfiguration can stop the workers.** That aborts every attempt in flight, and the tracker is also enabled for a moment by a neighbor's restart. Workers now finish
  what they have validated, and only an attempt that needs another trial returns to the main process.
- **The turns of a queue can go to one worker.** A turn with a write of this peer must run in the main process, so the turns alternated between two processes
  and could not pipeline. The p50 of hot writes rose from 74 to 98 ms to about 235 ms. All turns now stay in the main process.
- **The main thread gets less busy.** Below saturation it hardly does. Most of its time is paid per pass of the loop, for wake-ups, TLS records, syncs and applies,
  and an attempt in a worker wakes it as often as one of its own. A first run showed 27% instead of 43%, but only because its machine stalled, which made larger batches.
  What rises is the rate at which it saturates.
- **The stubs cannot drive range batches.** They voted with revision 1, which the witnesses count among a peer's lost revisions, so they voided every commit record.

## Results

### Below saturation

`production` with 4 apps, 2 dispatchers and 12 fleets at `--scale 0.03`, 600 writes/s and round trips of 3 ms, on 16 cores. Each dispatcher had two workers. One run each, and both verified.

| Workers run | Standard p50, ms | Hot p50, ms | A dispatcher's main thread | Its workers | CPU ms per write: main thread, workers |
|---|---|---|---|---|---|
| Trials | 42 | 59 | 46% | 34% | 1.58, 1.16 |
| Attempts | 41 | 57 | 44% | 57% | 1.50, 1.94 |

So they cost a quarter more CPU time at a dispatcher, and belong only at one whose main thread is nearly full.

A hot zone behaves alike. With `--hot-zone-rate 170` and 50 other writes/s, its bookings had a p50/p99 of 48/101 and 56/128 ms with trials in three workers, and of 50/120 and 65/137 ms
with attempts. The dispatcher's main thread was 78 and 80% busy with trials, and at most 67% with attempts. The runs alternated, and all verified.

### At saturation

One machine saturates with the other nodes first, so stubs replace them, as in [multi-core-layouts.md](multi-core-layouts.md). `benchmarks/dispatcher_alone.py` in 4469819b also votes on range batches.
The dispatcher and its database had 8 AMD EPYC cores, with 20 fleets, Zipf-distributed zones and three workers. The stubs add 10 ms. These are p50/p99 in ms of ordered claims, in three alternating pairs
at 5b80d3bd. Each step took 3 s, and a run ended once its p50 exceeded 80 ms. The first pair had up to one core stolen. After each run, the dispatcher's rows equaled the confirmed bookings.

| Bookings/s | Workers run trials | Workers run attempts |
|---|---|---|
| 750 | 90/191, 61/160, 58/131 | 52/111, 32/50, 32/50 |
| 938 | –, 155/314, 79/151 | 79/185, 39/69, 41/98 |
| 1,172 | –, –, 297/611 | 112/182, 57/117, 63/154 |
| 1,465 | | –, 97/325, 68/200 |

With trials, the main thread was 94% busy from the first step, while the workers had one core's work together. With attempts, it and the busiest worker were both above 90% from 1,172/s.

`CommitHistory.is_stale` then took 14% of the main thread, and 52% in overload. A claim's applied predecessor has written its range, so the index could not rule a conflict out, and every later commit was compared.
It now compares only those that have a changed key, and takes 4%. The rest is flat:

| Piece of the main thread at 1,836 bookings/s | Share |
|---|---|
| The history: 9% to add a commit, and 4% to validate | 13% |
| Granting and releasing locks | 10% |
| Decoding the workers' batches | 8% |
| The apply | 7% |
| Creating a `RemoteAttempt`, also for each write that only waits in a range's queue | 5% |
| The log's syncs; its archive, in another thread | 4%; 4% |

One run after that change was no faster, because the workers were saturated too. Its gain in overload is not measured.

With `SKIP LOCKED`, in two alternating pairs at efc6a704 on a shared machine, which all verified:

| Bookings/s | Workers run trials | Workers run attempts |
|---|---|---|
| 1,172 | Not run, 38/68 | |
| 1,465 | 67/197, 56/135 | 32/49, 37/61 |
| 1,831 | 273/1,021, 97/181 | 41/97, 44/91 |
| 2,289 | | 67/364, 55/118 |
| 2,861 | | 3,852/6,326, 2,385/5,764 |

At a p99 of 100 ms that is 1,831/s against 1,172/s, or 1.6x. All three workers are saturated at the last step.

### Conflicts

In virtual time, with channels of up to 0.5 ms and three workers at each peer:

| Load | One process | Workers |
|---|---|---|
| 300 claims/s of one range, of which 10% are cancelled: p50/p99 in ms; aborts | 30/46; 15 | 32/45; 15 |
| 100 writes/s on 30 rows at 5 peers: p99 in ms; aborts | 124; 52 | 194 to 251; 81 to 106 |

The second is the worst case found. A moved attempt leaves the sequencer's wait queue, so a younger one can take its lock, and it cannot follow holders in two processes.

## What is left

[slots-by-load.md](slots-by-load.md) has since settled 1 and 4, and measured 2 and 3 again.

1. **More than three workers.** `MAX_TRIAL_WORKERS` is the limit that both kinds of claims now reach.
2. **The applier.** It would take 7% from the sequencer, and with the operations left encoded, part of the 8% for decoding.
3. **A lighter record for a queued write**, and one validation per worker: a worker could check its own commits, so that the history would not index the keys that only it uses.
4. **Slots by load.** They are dealt in turn, so the worker of the busiest zone saturates first.
5. **A peer that tracks trials has no attempts in workers.** That lasts for a whole join, and from an eviction until its rows are released.
6. **Clients' writes,** below.

## Clients

Clients' writes, sessions and idempotency keys stay in the main process, and so does an attempt that carries a ticket of this peer. An app's main thread was 69% busy at 450 writes/s,
with two workers for its ports and two for trials. These are the shares of its 3,074 samples:

| Piece | Share |
|---|---|
| Attempts, contention and trial scheduling | 10% |
| Messages to workers: trials, clients, and the channel itself | 5%, 3%, 3% |
| Transactions and consensus | 2% |
| Log; network; applies and lanes | 11%; 9%; 10% |
| The peer's loop and its driver; locks and order | 9%; 4% |
| The event loop, and idle | 33% |

Moving only the attempt of a client's write would take at most 19% away, and add about nine messages. A booking could not move at all, because one range batch carries the
tickets of several workers. A gain needs the session, the key and the attempt in the process that has the client's connection, and is at most 30% of the busy time.
A key would have to be claimed at the sequencer before its lookup, and until its outcome is reported, also across the worker's death.
