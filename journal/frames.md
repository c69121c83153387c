# Frames, wake-ups and pauses per write

## Problem

On 76 machines, standard writes of `production` take 108/313 ms (p50/p99) at 3,000/s, and the skeleton's 55/118 ([time-table-tails.md](time-table-tails.md)).
Sending was the largest CPU item, floors seemed to be a quarter of all frames, and the order took 12/60 ms at a dispatcher.

## Garbage collection

A sampler recorded every event-loop pass with over 5 ms of CPU time, at 650/s with 15 members. The seven longest were all collections, of 14 to 34 ms. Three of them fell into one second,
and that second had 46% of the run's slowest 1%. A paused coordinator delays every later commit of its participants.

The threshold of 10,000 counts allocations minus deallocations. `CommitHistory` frees an old lock set for each new one, so the young generation grew to the size of that history before a collection.

| Thresholds, two clusters at 300/s on the same cores for 60 s, CPython 3.14 | Pauses over 5 ms | Over 10 ms | Longest | Total |
|---|---|---|---|---|
| 10,000, 10, 100 | 29 | 5 | 21 ms | 0.34 s |
| **1,000, 2, 3,000** | 0 | 0 | 2.9 ms | 0.81 s |

That costs 0.03 ms per write. `dejima bench large --rows 100000` was no slower. More frequent collections promote more live objects, and a promoted cycle stays until a full collection.
So the cycle between a relayed `Transaction` and its locks, some 30 objects, is now broken at its end.

## A storm of pings

A status request pings all neighbors. If the pongs take 30 ms, `LinkMonitor` pinged each of them ten times a second, which kept busy cores busy. It now pings eight peers per interval, in turn.
In the first 8 s after the start of 76 nodes on 6 cores, pings fell from 6,800 to 2,600/s, and the standard p99 from 913 to 508 ms. That is one run each.
