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
- **The protocol's own code is most of the main thread.** It is about a fifth. The rest is paid per pass of the loop: wake-ups, TLS records, the submission of syncs, and the
  round trips of applies and trial jobs.

## Results

`production` with 4 apps, 2 dispatchers and 12 fleets at `--scale 0.03`, 700 writes/s and round trips of 3 ms, on 16 cores of a busy machine with 6 to 7% stolen time.
Each dispatcher had two workers. One run each, and both verified. The latencies of these runs say nothing: the generator itself stalled for 640 ms in the second.

| Workers run | A dispatcher's main thread | Its workers | CPU ms per write: main thread, workers |
|---|---|---|---|
| Trials | 43% | 37% | 1.21, 1.11 |
| Attempts | 27% | 59% | 0.83, 1.69 |

Of 13,569 attempts in workers, 169 moved.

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
