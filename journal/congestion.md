# Recovery mechanisms that caused the overload they reacted to

## Problem

On a slow 8-core machine, `gimlet` at 1,000/s collapsed: 1,527 of 1,687 hot writes timed out, and the load never drained.
The counters for 13,500 commits were 94,000 floor requests, 430,000 frames, 9,500 wounded attempts, and 145,000 queued steps for
2,500 hot writes.

## Causes

| Loop | Fix |
|---|---|
| A floor was requested after a fixed 4 ms, and a ping sent after 60 ms. Under load every attempt is that slow. | Both scale with a moving average of the time from vote to decision. Outliers are clipped, so a failure does not lengthen the next detection. |
| A delegated write that waited 1.4 s left its queue. It was then the oldest transaction, wounded the batches and made others wait 1.4 s. | Only an unreachable host releases a write. Otherwise the delegation is sent again. |
| A client timeout revoked the ticket, which aborted the batch that carried it. By the retry another ticket had expired. | The client gets `pending`. The host sheds load before a write enters a batch. |
| Each of 16 origins had to win a 19-peer conflict before it learned the queue's host. | The first winner tells all participants. |

After the first two, the same run had 3,000 floor requests, 174,000 frames and 3,400 queued steps on one machine, and still
collapsed on a slower one, which exposed the third. With all four, hot p99 at 3,000/s on 32 cores went from infinite to
123-141 ms (three alternating runs).

## Admission

A fixed limit of 2,048 open writes per peer allows a queue of many seconds. An origin cannot see the queue, which is
usually at another member, so it watches latency. The limit shrinks while the *fastest* commit of two consecutive windows is
late. The mean would not do: a dead participant makes some writes very slow without any overload.

## A wrong alarm

The same runs reported vehicles assigned twice. The workload let a driver go off duty while already off duty, and two
breaks of one vehicle overlapped only once the generator had run out of free vehicles. The statement now requires the free
state.

## A backlog of revoked writes

After a pause of the queue host, the history checker saw no commit for 60 s. The host held 2,000 delegated writes whose origins had
taken them back. Each turn should have discarded 255 as probes. But it filled its last slot with another revoked write, ran that
first as a real step, and its refusal voided the probes. New writes now join as probes while others wait as probes. An earlier
run that failed with the same symptom left no data, so this is only its likely cause.

## Four causes behind one "overload"

`dejima history run --rate 150 --seed 13` on a PostgreSQL `chain` (10 Zipf rows, 4 origins, delegation, 5% rejected) once reported
no progress while 50 to 100 writes committed per second. That was attributed to the saturated machine, which was wrong. Confined by `taskset` to
one or two shared cores, it failed in four of four runs, each time in the first round. A slow machine only enters these states sooner.
The same load on `benchmarks.latency_model`, with changed costs and delays, reproduced each in virtual time.

| Cause | Evidence | Fix |
|---|---|---|
| 1. On PostgreSQL, each probe, and each step after a refused one, took its own round trips. A batch of 256 blocked a peer for longer than `unreachable_timeout_ms`. | `peer_unreachable` for 60 s after the last repair. The model collapses in the same way at 3 ms per step. | They share a round trip (f247448). |
| 2. A hot key got its host only from a commit. Once the lock's oldest waiter was as old as the client timeout, each write was aborted just after it got the lock. | All 283 sampled writes to the three hottest keys timed out, and none of the 169 to other keys. In the model, a round trip of 400 ms for 10 s and then of 50 ms left key 0 without a commit until the end. | A write that holds such a key answers `pending` at its timeout and continues. |
| 3. The fix above covered only new writes. Up to 256 writes that had passed their probes, and were then revoked, waited behind 255 probes. Each turn ran one of them first and discarded only that. | In the model, after a 3 s pause of the host at 0.8 ms per step: 2,048 open writes, no commit, one misprediction per turn. | Whatever follows a probe in a batch is a probe. |
| 4. Writes started as probes only above 20% rejections. At 5%, a full batch nearly always aborts, so a backlog cost over 3 steps per commit and never drained. | In the model at 1 ms per step, with 3 fixed: about 100 of 150 writes/s committed, after up to 7 s. | Probe first if the batch is expected to hold a refusal. All writes then commit, within 3 s. |

Two runs with 12 faults were started together on the same two cores. With only fix 1, the run made no progress. With all four, it found no violation.

Not fixed: `MAX_BATCH_SIZE` ignores a step's cost, so rules that take 3 ms per step would bring back cause 1 under overload.
