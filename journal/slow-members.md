# A member that loses part of its CPU time

## Problem

At full size, one app of eight lost 37% of its CPU time. Then 14% of the hot writes and 0.9% of the standard ones failed
([time-table-workers.md](time-table-workers.md)). Even the best run refused 0.3% of the hot writes.

## Hot writes

Each needs all eight apps, and the queue's host runs one turn at a time. A turn had at most 256 steps, so 500 writes/s needed turns under 0.5 s. One over
0.6 s made the next ones smaller, although a slow member delays a turn whatever its size. The backlog that counted as overload shrank with them.

In the simulator, one member takes a fixed time per turn and a time per step. Failed writes in the 10 s that follow the first 6 s:

| Per turn, per step | Offered/s | 256 steps, 0.6 s | 1,024 steps, 1.2 s, by the best rate of 16 turns | **1,024 steps, 1.2 s, by the last two turns** |
|---|---|---|---|---|
| 0.35 s, 0.5 ms | 500 | 36% | 0 | 0 |
| 0.3 s, 1.4 ms | 500 | 38% | 0 | 0 |
| 0.7 s, 0.5 ms | 500 | 90% | 24% | 42% |
| 0, 10 ms: an overload, in which 67% must fail | 300 | 89%, a fifth of them by timeout | 93%, a third by timeout | 64%, none by timeout |

The best recent rate was the first guess, because it bounds the time per step from above. But it outlives a member's slowdown by 16 turns of 3 s.
The former limit also oscillated between 59, 118 and 236 steps: any turn within the time counted as proof that the largest size fits. A turn now grows only
by the factor that would have filled 1.2 s.
