# Checking workers before and after they were built

## Problem

[Workers](attempt-workers.md) split one state machine into several that exchange delayed messages. Three overloaded runs of their
[prototype](multi-core-layouts.md) had not verified, for an unknown cause. Which rules does the split need, and does the code keep them?

## Models

The first models (48e9046c) followed the plan, in which a worker decides its attempts and serves clients. Two rules that the plan lacked came from
counterexamples of the unmutated models:

| Counterexample | Rule |
|---|---|
| Worker 0 gets a late delta, times out and discards it, while the adoption of the same attempt is on its way. A committed revision is lost. | The owner is a worker's *handle* for one state, not the worker. |
| A paused worker loses its claim of an idempotency key, continues, and reports another worker's commit before all members have it. | A worker that answers clients must have exited before its claims are released. |

The design that was built lets only the sequencer decide, and keeps clients in it. That makes the first schedule impossible and the second irrelevant, so a
detached worker may continue to run. The present models check that design, with 26 mutants. `worker_origins.pml` of 48e9046c has the rules for keys in
workers: claim before the lookup, report only under the claim, and keep it while a revision can commit.

Reading the code against `worker_batches.pml` found one fault: a recall sent `Ended` for an attempt that was already proposed, and the worker then announced an
abort. No correct node can cause that recall, and the sequencer now ignores it.

## Simulation

The seeds are spread over the commits that built the workers.

| Kind of run, with `--workers` | Seeds | Violations |
|---|---|---|
| Ordinary | 1,190 | 0 |
| Without faults, with slow channels and misrouted messages | 600 | 0 |
| Ordered claims; their batches | 574; 474 | 0 |
| Overload | 224 | 0 |
| Reconfiguration; standbys; suspension | 224; 204; 160 | 0 |

One overload seed exceeded its 60 CPU seconds, because each event validated about 150 open attempts. It passed in 22 s without that.

Removing a rule showed what random seeds find:

| Removed rule | Found by random seeds |
|---|---|
| Locks of different processes conflict | After 9 s |
| An attempt has one owner | After 28 s, as a vote timeout without a fault |
| The sequencer validates trials | After 38 s |
| An adopted attempt keeps its revisions | After 67 s |
| Replayed predecessors are pinned | Not within 70 s. A first trial that overlaps the apply is stale anyway, so only the model checks this. |

CI therefore uses scripted schedules for all but the first.

## Real processes

`production` with 3 apps, 2 dispatchers and 3 fleets on 8 cores, which were 99% busy. Four peers had two workers each, and one worker was killed every 2.5 s.

| Offered/s | Committed/s | Killed workers | Result |
|---|---|---|---|
| 2,500 | 482 | 8 | Verified |
| 900, with `--audit` | 578 | 9 | Verified, and the history checker found no violation |
| The same, at a later commit | 508 | 8 | Verified. The checker reported 969 local writes that found no free SQL connection within 5 s. |
| That commit, with workers that run only trials | 474 | 8 | The same, with 948 |

Those refusals break the promise that local writes stay available, in both layouts. Whether the commit or the machine's load made the difference is not known.

The prototype's mismatch was not reproduced. Its code allows one explanation that was not tested: a worker sent an `ABORTED` vote at once but a
`YES` only after its sync, and the stub ignored the votes' sequence numbers. It could then end a booking, decide it too, and count the confirmation of an unknown attempt.

## What workers cost in the protocol

Virtual time, five peers, 2.5 ms per hop, jobs and channels with delays of up to 2 ms, and 400 writes. One run each. Latencies are p50/p99 in ms.

| Load | No worker | Three workers | Aborted attempts | Stale trials |
|---|---|---|---|---|
| One row, from three origins | 55/143 | 61/198 | 39, 8 | 0, 3 |
| Five rows, from one origin | 44/61 | 51/99 | 0, 0 | 0, 18 |
| 30 rows, from three origins | 35/124 | 41/194 | 52, 106 | 5, 76 |
| 190 ordered claims of two ranges | 32/43 | 41/51 | 0, 0 | 0, 0 |

- **Most of those stale trials are false.** A worker knows only the position of its last notice. With the true position, the third load had none, and 81 aborts.
  In a real run of `production` at 250 writes/s, four peers had 30 stale trials of any cause for 7,588 attempts in workers. So the sequencer does not wake its workers after each apply.
- **A move loses the attempt's position in the lock queue,** so the retry of a younger write can take the lock first.

## Wrong guesses

- **A handle is needed in the built design too.** The mutant without handles had no counterexample, because only the sequencer ends an attempt that has voted. They stay, since
  the model leaves out which trial a verdict belongs to.
