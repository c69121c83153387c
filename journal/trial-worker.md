# Trials in worker processes

## Problem

`production` on 76 machines was limited by the one thread of each dispatcher and of the largest fleet. At 900 writes/s (96eab02), that thread used 49% of a core
at a dispatcher and 66% at the fleet. Trials were 20% and 13% of its samples, without their event-loop wake-ups and interleaved steps, and applies 4% and 5%.

## Options

| Option | Verdict |
|---|---|
| The whole adapter in a worker | Not built. The worker would hold the writer's lock and the position, so its loss would need a recovery. Sessions, recovery and lock estimates would all cross the process boundary. It would move only 5% more. |
| Fork the peer, which has the compiled rules | Not built. The peer has threads, an event loop and open connections, and each reconfiguration would need another fork. |
| **Only trials in workers, beside the peer's own adapter** | Chosen. A trial changes nothing, so the peer repeats the jobs of a lost worker, and needs none to start. |

A worker lives as long as one adapter. It gets that adapter's schema instead of reading its own: lock keys follow the indexes, and
an index that was created in between would make a reader lock a key that no writer locks.

| State that trials shared with the rest of the adapter | Now |
|---|---|
| The live view of the lock table, for claims | A job carries only the keys that claims look up. The worker adds those of its results that the peer has not yet received. |
| Claims of running trials | All claims go to one worker. |
| Cached rows | Each job carries the commits since the last one, so an apply wakes no worker. |
| Sequences to log, and their values | Sent in both directions when they change |
| Totals of grouped views | They must follow each apply, so such a member has no worker. |

## Cost

Pickle keeps tuples and parameter types. For a dispatcher's steps it took the peer 11 to 19 us per step alone and 6 to 8 us in batches of 16, where the trial takes 270 to 480 us.

The first version also sent predictions and column copies, which need no round trip. They now stay in the peer.

`production` with 2 apps, 2 dispatchers and 3 fleets at 40 writes/s on one machine of 8 cores, three alternating verified runs, p50/p99 in ms:

| | Standard | Hot | Machine busy |
|---|---|---|---|
| No worker | 19/38, 23/40, 23/42 | 19/70, 21/49, 21/39 | 16%, 19%, 18% |
| One at each of those members | 28/48, 26/46, 20/34 | 24/48, 21/150, 16/30 | 23%, 21%, 16% |

So a worker costs about 3 ms of the median at a low load, which is close to the noise. At 500 writes/s, which saturated that machine, four workers lowered the
committed rate from 484 to 383/s (one run each). The default therefore depends on the cores that a peer has to itself.

## Faults

`dejima history run` on `production`, with two workers at each dispatcher and one at a fleet, found no violation in 40 faults and 22,033 committed writes (80d5b29).
The workers were sent 17,736 jobs. A hook had to enable them, because that command ignores a template's `trial_workers`.

## Dead rows

Every trial is rolled back and leaves dead rows. In a verified run of 12 minutes at 200 writes/s, the `vehicle` table stayed at 464 kB and its indexes grew from 416 to 488 kB.
Standard writes took 38/120 ms in the first interval and 34/121 ms in the last. Longer runs were not made.

## What did not help

- **Blocking for up to 1 ms** instead of returning to the event loop, in a peer without a worker. `minimal` at 700/s on the same machine had standard
  latencies of 20/66 and 53/127 ms with it, and 31/72 and 45/127 ms without. The noise exceeds any gain.
- **Tuning the step runner or the server.** A dispatcher's step takes 630 to 770 Python calls, and no function has 5% of its time. The servers used 22% of the machine,
  of which the capture function was a seventh and planning a tenth.
- **Omitting the held keys from jobs without claims**, together with forwarding cancellations to the worker that runs the claims. Selecting and pickling those keys takes
  about 7% of the busiest dispatcher's protocol thread on 76 machines. On one machine at 380 to 400/s, the standard p50 was 52, 104 and 139 ms with the change and 51, 68 and 70 ms without.
  Local writes were also slower in the two slow runs, so the cause may be noise. It was not kept.
- **Compiling in advance.** The first use of a statement takes at most 16 ms, and with 20 fleets nearly all such cases fell within the first 500 writes.

## Other changes to the waits

- A lane registered its socket with uvloop for each wait. One epoll set per lane took a wait from 20 to 13 us.
- The check of the server held the apply connection for eight round trips each second, and each waits for a pass of the event loop. Applies now run between them.
  The gain was not measured by itself.
