# Refusing the writes of a hot row within a second

## Problem

With a paused member of a hot row, refusals took up to 2.2 s on real processes. Detection took 0.8 s of that. The
coordinator then knew that the batch had failed, but not which of its steps need the member. So each write ran alone, and
several hundred of them queued for one lock at a round trip each. Without delegation, the origins also detected the failure one
after another, each in its own turn.

## Changes

1. The silent member's neighbour names the steps that it sent there, and the coordinator of a batch waits for that report.
   The remaining steps stay in the queue. A write whose delegate or host is unreachable joins a batch at its own peer.
   `unreachable_timeout_ms` went from 700 to 600.
2. An origin that waits long for a turn pings its neighbours. If it suspects the host, it runs without a grant.
   Turns are soft state, so a false suspicion costs only lock conflicts.

Slowest refusal in virtual seconds, from `tests/protocol/test_failure_latency.py`: 500 writes/s and a 5.5 ms round trip.

| Silent peer | Before | After 1 | After 2 |
|---|---|---|---|
| Leaf, queued and delegated | 0.96, 0.98 | 0.78, 0.71 | 0.78, 0.71 |
| Relay | 1.90, 0.82 | 1.80, 0.71 | 0.75, 0.71 |
| Queue host | 1.63, 0.86 | 1.21, 0.69 | 0.97, 0.69 |

Step masks per group in every vote would let the coordinator decide alone, but would enlarge each vote of each healthy batch.

## A silent coordinator

A participant began to ping a coordinator three ticks after its attempt counted as slow, although its request for a floor
had gone unanswered long before. The ping now travels with that request. The stall of an unrelated commit fell from 174 to
134 virtual ms, with the same timeout for the answer.

## On real processes

At c142f68 and 3,000/s the slowest refusal took 770 ms, and the stall behind a silent 68-member coordinator 183 and 206 ms. Single writes that
avoid the failed node still took 620 to 665 ms in three runs.

## Yielding locks

The histories of later runs show the cause. Every write above 300 ms that was listed was a booking in the zone of a tariff change that needed the
silent app, and it finished within 60 ms of that change's refusal.

| Option | Verdict |
|---|---|
| Abort every attempt that awaits a suspected peer | On paper: each 200 ms stall of a hub would repeat hundreds of writes that block nobody. |
| Send `Wound` for younger waiters too | On paper: the oldest write could then starve. |
| **Chosen:** a participant reports a slow attempt that has waiters, and its coordinator aborts it if it suspects a peer | One message per such attempt. The write waits without locks for a pong or the unreachable timeout. |

A write yields only once, since its own slow trial may cause the suspicion. Interactive transactions cannot be repeated, so they keep their locks.

`dejima bench gimlet --scale 0.01 --rate 3000 --duration 11 --fault KIND:app_1:5:3:fleet_3` on 32 cores, alternating, seeds 1 to 3.
Slowest write that avoids the app, in ms:

| Commit | Pause | Partition |
|---|---|---|
| e0e491c | 186, 155, 718 | 721, 151, 291 |
| e37803f | 166, 147, 141 | 141, 162, 160 |

Five of the six new runs had a yield. The slowest refusal took 797 ms, against 790 before. The p99 of the others was at most 1.65x of that before the fault.
