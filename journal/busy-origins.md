# What batching wasted at a busy origin

## Problem

At 3,000 writes/s on 76 machines ([time-table-tails.md](time-table-tails.md)), the main thread of the largest fleet was 80 to 88% busy. At an app, a booking's trial
took 15/82 ms, against 2/13 at a fleet. Latencies are p50/p99 in ms.

## Method

`production` on one machine with `--round-trip-ms 5`, CPython 3.14 and PostgreSQL 15. The rates of the streams were scaled so that one member had its share of the full size,
times a factor. That member had its full-size workers, and it and its server's backends had cores of their own.

| Member | Alliance | Share of each stream | Hot writes/s |
|---|---|---|---|
| An app | `--apps 1 --dispatchers 2 --fleets 3` | 1/8 | 500, a sixteenth of them its own |
| The largest fleet | `--apps 2 --dispatchers 2 --fleets 1` | 0.21 | 150 times the factor |

Whole runs differed by more than most gains, so the variants **alternated each second within a run**. A figure is then the median over a variant's seconds. Two equal variants
still differed by 10% in latency, and by 3% in CPU time. Profiles came from a CPU-time signal. py-spy counts a preempted thread as running, and so blames each call that wakes another process.

## Why an app's trial is slow

It has no queue behind a lane, a connection or a hot batch that would explain it. A booking has two trials, and each passes through three processes that wait for cores.

| The app's cores; factor | CPU time, in cores | Main thread: running, waiting for a core | Coordinator's trials | Participant's trial | Its apply |
|---|---|---|---|---|---|
| 5; 1 | 1.6 | 61%, 3% | 4.1/9 | 1.6/4 | 1.5/8 |
| 2; 1 | 1.4 | 52%, 22% | 6.3/18 | 2.5/10 | 1.9/8 |
| 2; 1.8 | 1.8 | 57%, 37% | 14.2/50 | 6.7/28 | 5.2/30 |
| At full size: 4; 1 | 2.6, with the network | 64% | 15/82 | 7.2/44 | 6.3/64 |

So an app at full size behaves like a machine that is 90% busy. The role switch of the second trial is real, but all statements of that trial are 5% of the app's CPU time.
Of 1,413 jobs at a loaded app, none switched the role on an ordinary connection, and none fell back from interleaving.

## Changes

The first and the third were found by counting aborts and statements under load. No profile showed them: their functions are those of useful work.

| Change | What was wrong |
|---|---|
| **A session's template follows from the names of its locks** (ebe89630) | A relayed session has no statements. All had the template 0, and each with a key had its own. So local and shared ones entered one attempt, which aborted after its trial: 100 of 494 batches at the fleet. At full size, 3% of the fleets' attempts aborted, most of them before any vote. |
| **The holders of a key are a dictionary, and a transfer replaces the owner** (979e82b9) | Every writer of a table holds its intention key, and each removal searched that list. |
| **A batch's statements run without the replay of its sessions** (05ee5f0c) | Sessions come first in a batch. The next step's `UPDATE` had the server replay them with triggers off, on the ordinary connection, which then planned every statement and trigger again. The lock sets now show afterwards whether a step had to see them, as for any interleaved steps. |
| An interleaved batch leaves no reference cycle (4fac3af2) | It was nearly all of a trial worker's garbage, whose collections took up to 13 ms. Not timed by itself. |

The fleet's standard latency, and its server's CPU time in cores. Each cell has one figure per run, and all of those runs verified.

| Cores; factor | Before both | The template | And no replay |
|---|---|---|---|
| 4 Xeon; 1.15 | 96/185, 115/216, 69/118 | 96/185, 85/139, 76/131 | 79/139, 65/142, 78/133 |
| | 0.90, 0.91, 0.81 | 1.00, 0.85, 0.85 | 0.87, 0.83, 0.85 |
| 4 Xeon; 1.4 | 77/135, 71/121, 82/152 | 74/105, 67/105, 78/116 | 71/111, 70/112, 79/121 |
| | 1.03, 0.98, 1.05 | 1.02, 0.95, 1.02 | 0.98, 0.94, 0.94 |
| 6 EPYC; 1.6 | 209/607, 133/276, 133/312, 117/258, 121/264, 108/244 | 170/423, 106/209, 112/208, 104/192, 96/248, 95/195 | |
| The same, another machine | 231/497 | 193/398 | 150/323 |
| | 1.30 | 1.41 | 1.21 |

The template takes about a fifth off the p99 from a factor of 1.4 on. The missing replay saves the server 0 to 14%, and showed in the latency in only three of seven runs.
Two more runs on that last machine were overloaded, as were two of the old code. At an app, whose bookings rarely coalesce, neither change exceeded the noise.

The locks of one session beside 80 others take 78 µs instead of 105. In three alternating pairs at a factor of 1.2, `LockTable` had 3.3, 3.8 and 3.6% of the main thread's samples, instead of 5.0, 4.2 and 3.9%.

## No gain

The app on 2 cores at a factor of 1.6 in eight runs, and on 3 cores at about 2 in four.

| Option | Result |
|---|---|
| One more or two more concurrent trial jobs | On 2 cores, two more took up to 4% more CPU time and were slower in six runs. On 3 cores, one more changed nothing. |
| One job at a time | 1 to 5% less CPU time, but on 3 cores a first trial took 6.3 and 7.0 ms instead of 3.7 and 4.7 |
| A job of its own for the trials that switch the role | No change. With one more concurrent job, trials were 15 to 25% faster in three runs, and 5 to 10% slower in one. The writes' latency did not follow. |
| The worker blocks on its only job's socket, instead of returning to the event loop | Trials were faster in three runs of four, by 9 to 28%. CPU time and the writes' latency were within the noise. |
| `SCHED_BATCH` or `nice` for the workers, or a higher priority for the main thread | The main thread's wait falls by up to half, and that of the workers grows by as much. At a factor of 1 the median gained 5%, and at 1.6 nothing beyond the noise. |
| At least 6 ms between applies; new writes wait for the running trials from 8 open ones on | Within the noise |
| One address layout for the main process and the workers | No less CPU time in two pairs of runs |
| Plain tuples in the pickle of a job's result; `marshal` | 187 µs for both directions on cold caches; 161; 131. That is 2% of a main thread, and `marshal` cannot hold every value. |

A session's first trial could run in its port worker, which saves a job. It was not built: under load, most sessions share a job with other writes anyway.

## Wrong guesses

- **A main thread at 80% is nearly saturated.** The fleet's was 82% busy at a factor of 1, and 73 to 83% at 1.6. It wakes less often and coalesces more, so its utilization says little
  about its limit. In the full-size run at 4,200/s, 239 of the 250 standard writes without a timely commit were bookings, and one app caused a third of the wait for votes.
- **Coalescing saves work everywhere.** Before the third change, the fleet's server used 1.33 cores with it and 1.10 without.

## What stands in the way

An app needs 4 ms of CPU time per attempt: 39% in the main thread, 28% in the server, 20% in the trial worker and 13% in the port worker. Apart from sockets, pickles
and waits, no function has over 3% of a process. Clients' writes still pass through the main thread.
