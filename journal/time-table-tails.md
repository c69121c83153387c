# Where the time goes after the cuts per write

## Question

[The last table](time-table-workers.md) had 3,000/s at a p99 of 495 ms, with refusals in every run. Since then hot rows run in larger batches, an aborted
range batch reuses its steps, and each write takes fewer calls. Does `production` now sustain 3,000/s for ten minutes without a failure, how far is it from
the skeleton, and what is the next limit? On one machine, the 76 nodes saturate 32 cores near 1,500/s.

## Method

`production` at full size on 76 machines of the same sizes as in [the first table](time-table-b4dd146.md), 5 ms apart, with default settings. CPython 3.14,
PostgreSQL 15, and six generator processes on one more machine. The floor is about 22 ms. Latencies are p50/p99 in ms. b4dd146 did not run on these machines.

## First set of machines: d44750b9

One verification after the last load covered all eight, and found no violation. No machine lost 5% in a test of 3 s before the loads, but some lost half during them.

| Load | Offered/s | Seconds | Standard | Hot | Failed | Skeleton, in the next minute: standard; hot | Most stolen |
|---|---|---|---|---|---|---|---|
| 1 | 1,500 | 15 | 70/215 | 116/258 | 0 | | |
| 2 | 3,000 | 20 | 97/620 | 367/1,000 | 0 | 94/268; 117/227 | An app 35% |
| 3, with a profiler at five peers | 3,000 | 25 | 136/1,546 | 427/1,118 | 0 | 76/229; 173/302 | A fleet 35%, a dispatcher 30% |
| 4 | 3,000 | 20 | 130/787 | 355/1,361 | 0 | | An app 27%, a dispatcher 26% |
| 5 | 1,000, and 500 in the hot zone | 20 | | 259/654 | 67% of that zone's bookings | | Two dispatchers 40%, `dispatcher_1` 20% |
| 6 | 4,200 | 15 | 221/3,660 | 1,282/2,861 | 0.5% of standard writes | | An app and a dispatcher 38% |
| 7 | 300, and 400 in the hot zone | 20 | | 259/563 | 57% of that zone's bookings | | An app 49%, `dispatcher_1` 24% |
| 8 | 3,000 | 600 | p50 185 | p50 815 | 2.8% of standard and 4.2% of hot writes | 104/354; 208/394 | `app_6` 46% and `dispatcher_3` 41%, as means of the ten minutes |

Short loads no longer fail beside an app that has lost a third of its cores; the last table had 14% of the hot writes fail there. In load 8, `app_6` lost up to 61% for
minutes, which left it fewer cores than its writes need. It was the origin of 53% of the failed shared writes. It and `dispatcher_3` caused 57% of the wait for the last vote.

| CPU ms per committed shared write | Main threads | Workers | PostgreSQL | Sending | Waiting for a disk | Stolen | Idle | Main thread busy: median node, 90%, last |
|---|---|---|---|---|---|---|---|---|
| Load 2 | 6.2 | 5.4 | 4.7 | 7.0 | 0.6 | 2.4 | 47 | 15, 55, 86% |
| Load 6 | 5.4 | 5.2 | 4.2 | 5.9 | 0.3 | 3.7 | 28 | 20, 62, 88% |
| Load 8 | 6.6 | 5.8 | 4.8 | 7.5 | 0.5 | 5.9 | 44 | 16, 55, 79% |

The product takes 16.3 ms, against 20.1 in the last table, on other processors. The skeleton's nodes take 3.3. Part of that gain is no gain: the last table's loads followed restarts, after
which each peer compares its copies in the background. That explains the PostgreSQL time at idle dispatchers.

The busiest main thread is still `fleet_1`'s. Of the 24 million frames of all loads, 5.8 million were pushed floors, and 1.0 million requests for floors.

The second set asks the same of the later commits, on machines that are first screened for stolen time under the skeleton's load.
