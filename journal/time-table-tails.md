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

## Second set of machines: 74ab3bb0

It asked the same of the later commits, on machines that were first screened under the skeleton's load. Three that lost 13 to 42% there were replaced. That did not help: the
two that lost most during the long load had lost under 5% in the screening. Loads 4 and 5 followed a restart with 63325d27, whose larger range batches were [reverted](range-window.md). One verification covered all five, and found no violation.

| Load | Offered/s | Seconds | Standard | Hot | Failed | Skeleton, in the next minute: standard; hot | Most stolen |
|---|---|---|---|---|---|---|---|
| 1 | 3,000 | 20 | **108/313** | 216/558 | 0 | 55/118; 81/144 | A witness 51%, small fleets up to 38% |
| 2 | 3,000 | 20 | **112/340** | 216/456 | 4 writes, at a fleet that lost 63% | 59/139; 87/175 | That fleet; a dispatcher 25% |
| 3 | 3,000 | 600 | p50 131 | 416/2,239 | 10% of standard writes, and no hot one | 46/127; 71/191 | `fleet_3` 55 to 66% for six minutes, `app_6` 27% |
| 4 | 300, and 500 in the hot zone | 20 | | 184/525 | 66% of that zone's bookings | | None at `dispatcher_1` |
| 5 | 300, and 300 in the hot zone | 15 | | 174/401 | 63% of that zone's bookings | | Up to 8% at `dispatcher_1`, which was comparing its copies |

The standard p99 is 2.4 to 2.6 times the skeleton's, and 14 to 15 times the floor. The hot p99 is 2.6 to 3.9 times the skeleton's.

| Phase of load 2 | App as coordinator | Dispatcher | Fleet as coordinator |
|---|---|---|---|
| Wait for a trial | 1/28 | | |
| Trial | **15/82** | 1/19 | 2/13 |
| Sync of the vote | 6/28 | 2/19 | 1/12 |
| Other members | 18/105 | 32/105 | 30/105 |
| Witnesses | 9/28 | | 7/19 |
| Order | 8/50 | 12/60 | 2/41 |
| Sync of the commit | 2/14 | 2/18 | 1/11 |
| Apply | 7/60 | 5/25 | 2/25 |
| Confirmations, at the origin | 19/144 | | 28/144 |

| CPU ms per committed shared write | Main threads | Workers | PostgreSQL | Sending | Waiting for a disk | Stolen | Idle | Main thread busy: median node, 90%, last |
|---|---|---|---|---|---|---|---|---|
| Load 2 | 6.8 | 6.2 | 5.0 | 7.5 | 0.6 | 4.9 | 43 | 16, 63, 80% |
| Load 3 | 7.5 | 6.5 | 5.2 | 8.3 | 0.6 | 4.9 | 47 | 16, 64, 82% |

## Why the last ones were last

1. **The apps are the busiest machines.** Each uses 2.4 to 2.7 of its 4 cores, and every local phase takes 2 to 7 times as long there as at a fleet. Four of them caused 62% of the wait for the last vote in load 2.
2. **A slower machine.** In load 3, `fleet_3` was the origin of 93% of the failed writes. Its own writes need 1.7 of its 4 cores, and it had 1.5 left. The other members mostly kept committing.
   The failures of the first minute came while `fleet_1` lost 31%. They ended about 60 s after `fleet_3` had its cores back, because the refused steps of its rides were still due.
3. **More work on one thread.** `fleet_1`'s main thread is 80 to 88% busy from 3,000/s on. 4,200/s commits, but with seconds of latency, so 6,000/s was not tried.
4. **The hot zone** commits about 170 bookings/s in both sets, with and without stolen time. In load 4, 16 of 21 sampled batches aborted, and a committed one spent 144 ms in its trial and 112 ms waiting for votes.
   `dispatcher_1`'s main thread was 65% busy, and its workers used 1.5 cores.

## What stands in the way

No set of machines was quiet for ten minutes, and a member has too little slack to lose half of its cores. Slack needs less CPU time per write, which is spread
over some 33 wake-ups ([write-cpu.md](write-cpu.md)), and an origin whose own writes leave its main thread.
