# Frames, wake-ups and pauses per write

## Problem

On 76 machines, standard writes of `production` take 108/313 ms (p50/p99) at 3,000/s, and the skeleton's 55/118 ([time-table-tails.md](time-table-tails.md)).
Sending was the largest CPU item, floors seemed to be a quarter of all frames, and the order took 12/60 ms at a dispatcher.

**No single wait or message explains the gap.** Three small changes were kept. None of this ran on 76 machines.

## Method

Real processes with 5 ms round trips. Unless stated, the load is `production` with 2 apps, 2 dispatchers and 8 or 10 fleets at 650 to 900/s, on 12 or 16 virtual cores whose neighbors were busy.
All nodes switched to the same random variant every 0.3 to 1 s, for 60 to 120 s. Ratios compare slices of one round, and ± is their standard error. Packets are from `TCP_INFO`.

## What a write sends

Per shared write. The first column is from saturated cores, where commits waited as long as at full size.

| | `production`, 15 members, 700/s | `minimal`, 73 members, 1,000/s |
|---|---:|---:|
| `Delta`; `Vote` | 2.6; 2.5 | 2.9; 3.4 |
| `Accept`; `BallotReply` | 2.4; 2.4 | 2.5; 2.5 |
| `Decision`; `Confirm` | 2.2; 2.1 | 2.6; 2.6 |
| `Floor`; `FloorRequest` | 1.2; 0.11 | 0.4; 0.04 |
| `Delegate`; `Finished` | 0.3; 0.2 | 0.3; 0.2 |
| `Heartbeat` | 0.2 | 0.7 |
| `Ping` and `Pong` | 0.3 | Under 0.04 |
| All messages | 16.7 | 18.6 |
| **Frames**, each one write and one packet | 13.2 | 18.1 |
| Frames with only a floor or its request | 0.9 | |
| TCP acknowledgements without data | 4.0 | 8.0 |
| Polls | 12.7 | 24.4 |
| Polls for only a sync; a timer; a floor | 2.5; 0.5; 0.13 | 3.4; 0.8; 0.18 |
| Log syncs, with the witnesses' | 4.1 | |

The skeleton had 13.7 frames and 4.0 syncs at 1,000/s with 73 members, on busier cores, where more messages share a frame. The six messages of the commit pattern are 85 to 89% of the product's.
**Floors are 7% of the frames, not 24%.** The counter `pushed_floors` includes those to the coordinator itself, and a third of the rest share a frame. Sending a frame takes 32 µs of a peer's CPU time.

## The serial steps that the skeleton lacks

Mean ms per participation, at an app and a dispatcher. On saturated cores, standard writes took about 165 ms, and otherwise 48.

| Step | Otherwise | Saturated | Why it stays |
|---|---|---|---|
| Order, which the skeleton has in one variant | 1.7, 1.9 | 12, 14 | P3. A peer cannot know that an undecided attempt is unrelated: a third commit at other peers may follow it and precede this one. |
| The sync before the apply, with the wait for the previous apply | 2.2, 1.5 | 10, 6 | A peer that is restored from its mirror would lose a commit that it has shown. Without the sync, half to three quarters of this went away. |
| An apply's wait for a trial that replays it | 0.0 | 0.1 | |
| A booking's second trial and sync at its app | About 4, from the median phases | | The app learns the vehicle in the same transaction. |

The confirmations are P1. They wait for the slowest of these steps at any participant.

## Options

| Variant | Effect on what it targets | Standard p50; p99 | Verdict |
|---|---|---|---|
| **The median of seven voting times as the lead,** not the third | Floors 1.60 to 1.04, requests 0.19 to 0.15. Order 13.8 to 13.7 ms. Packets unchanged, because most floors shared a frame there. | 0.95 ± 0.03; 0.95 ± 0.03 | **Kept** (4fe87d45) |
| The sixth of seven | Floors 1.11 to 0.49. Order 3.1 to 4.3 ms. | 1.05 ± 0.04; 1.07 ± 0.05 | |
| Floors that lie ahead by their interval minus the witnesses' time | Floors 1.11 to 0.91. Order 3.1 to 4.5 ms. | 1.05 ± 0.03; 1.11 ± 0.06 | The wait only moves to the leading commit. |
| A voter proposes 0.6 lags ahead | Floors 0.96 to 0.84. Order unchanged. | 1.00 ± 0.02; 1.02 ± 0.04 | With the median lead, it adds little. |
| A voter raises its own bound when its sync ends | Order 13.7 to 15.1 ms, with the median lead | As that lead alone | |
| No floor at the proposal | Floors 1.13 to 0.35, requests 0.07 to 0.15. 2% fewer frames. | 0.97 ± 0.06; 0.98 ± 0.11 | |
| No pushed floors | Requests 0.07 to 0.23. 1% fewer frames. | 1.03 ± 0.06; 1.03 ± 0.10 | |
| No order and no floors, which is unsafe | 6% fewer frames | 0.94 ± 0.04; 0.91 ± 0.07 | The bound of all the rows above |
| The apply beside its sync, which is unsafe | 2.2 ms less per participation | 0.99 ± 0.04; 1.02 ± 0.05 | Holding back only `COMMIT` would be safe, and could gain no more. |
| Commit records to two witnesses | 8% fewer frames | 0.98 ± 0.04; 1.02 ± 0.06 | A slow witness would delay commits, as [before](ordering-waits.md). |
| The poll after the jobs that end in its pass (6f773c19) | An apply takes 0.2 to 1.1 ms less. | 1.03 ± 0.03, 1.00 ± 0.02 and 0.99 ± 0.02 | Reverted |
| Clearing `TCP_QUICKACK` after each send, with 73 members | Acknowledgements 7.1 to 6.1, and 5.9 if it is also cleared after receives | Too noisy | 4% of the packets for a system call per frame. On a quiet link, the last frame of each exchange needs its acknowledgement anyway. |

`benchmarks.latency_model` with 73 members at 3,000/s, with slower jobs and longer stalls, had an order of 9 ms at a dispatcher. Without any order, its 83/154 and 86/167 ms became 79/135.

One comparison with 30 members at 1,500/s overloaded 32 cores, and resolved nothing. The order then took 30 to 35 ms, and saving that did not shorten the writes measurably.

## Garbage collection

A sampler recorded every event-loop pass with over 5 ms of CPU time, on CPython 3.11. The seven longest were all collections, of 16 to 34 ms. Three of them fell into one second,
and that second had 46% of the run's slowest 1%. A paused coordinator delays every later commit of its participants.

The threshold of 10,000 counts allocations minus deallocations. `CommitHistory` frees an old lock set for each new one, so the young generation grew far beyond that before a collection.

| Thresholds, two clusters at 300/s on the same cores for 60 s, CPython 3.14 | Pauses over 5 ms | Over 10 ms | Longest | Total |
|---|---|---|---|---|
| 10,000 and 10 | 29 | 5 | 21 ms | 0.34 s |
| **1,000 and 2** | 0 | 0 | 2.9 ms | 0.81 s |

Those cores were too noisy to show an effect on the p99 of the writes. The change costs 0.03 ms per write, and `dejima bench large --rows 200000` is no slower. Frequent collections promote more live objects, and a promoted cycle stays until a full collection.
So the cycle between a relayed `Transaction` and its locks, some 30 objects, is broken at its end. A SQLite session still leaves about 340 in cycles. A full collection therefore
follows 300 of the middle generation, about every 220 s at a busy peer. In 200 s on overloaded cores, it took 28 to 48 ms there, and the longest of 3,700 young ones took 14 ms.

The thresholds do not change the memory use. The table has the anonymous resident MB of the largest peer, from one run each of a `gimlet` with six members and 70% of the requests on the SQL port.

| Load | Thresholds | 10 s | 130 s | 250 s | 290 s | 330 s |
|---|---|---|---|---|---|---|
| SQLite, 100 writes/s | New | 55 | 73 | 83 | 84 | 84 |
| | Old | 56 | 73 | 84 | 84 | |
| `production` on PostgreSQL, 54 writes/s | New | 71 | 90 | 98 | 100 | |
| | Old | 73 | 90 | 96 | 98 | |

The busy PostgreSQL peers still grew by about 3 MB a minute with either setting, so these runs do not show their bound. Nor does one of 3 minutes with trial workers, which grew from 53 to 58 MB at most.

## A storm of pings

A status request pings all neighbors. If the pongs took 30 ms, `LinkMonitor` pinged each of them ten times a second, which kept busy cores busy. It now pings eight peers per interval, in turn.
In the first 8 s after the start of 76 nodes on 6 cores, pings fell from 6,800 to 2,600/s. Standard writes took 74/913 ms before and 145/508 after, in one run each on shared cores.

## What stands in the way

In one run at 900/s, standard writes took 34/52 ms in some seconds and 87/186 in others, with the same load and code. Reads and local writes, which send no frame, slowed by the same factor or more.
So the tail follows the speed of the cores under main threads that are 60 to 80% busy. Everything that this page could remove from the protocol is worth about a tenth of it.
