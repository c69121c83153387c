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
avoid the failed node still took 620 to 665 ms in three runs. Isolating an app in the latency model reproduced one such write in three seeds: a booking waited
for the lock of a tariff change, which needed that app. The real runs were not traced. Aborting a holder as soon as its participant is
suspected would shorten the wait; it was not built.
