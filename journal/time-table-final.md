# Where the time goes in release 0.2.0

## Question

[The last table](time-table-tails.md) had a standard p99 of 2.3 to 2.6 times the skeleton's, failures in both runs of ten minutes, and 170 claims/s in the hot zone. Since then
a hot range no longer stalls for withheld steps or seals, an origin's sessions and garbage collections cost less, and a slow origin refuses sessions early. What do three alternating runs
with the skeleton show now, does 3,000/s hold for ten minutes, and does one zone take 500 claims/s? One machine saturates near 1,500/s, so only the 76 machines can answer.

## Method

52ece43f, as in the last table, on a third set of machines. No machine was replaced, and neither b4dd146 nor the last table's commits ran on them. The floor is about 22 ms. Latencies are p50/p99 in ms.
About 5% of the CPU time was stolen, and 50 to 60% at some small fleet in nearly every load. The cores also differed: one Python loop took 1.8 to 3.4 ms at the dispatchers, and 2.7 to 6.4 ms at the apps.
One verification after the last load covered all ten, and found no violation.

## The main job

| Load | Offered/s | Seconds | Standard | Hot | Failed | Skeleton, right after it: standard; hot | Most stolen at a busy member |
|---|---|---|---|---|---|---|---|
| 6 | 300 | 15 | 50/141 | 78/159 | 0 | | |
| 1 | 3,000 | 20 | 131/612 | 452/811 | 0 | 55/169; 90/185 | Two apps, 22 and 27% |
| 2 | 3,000 | 20 | 118/600 | 299/949 | 0 | 44/117; 73/134 | `fleet_3` 18%, `fleet_1` 15% |
| 3 | 3,000 | 20 | 95/508 | 341/1,019 | 0 | 44/116; 77/143 | `app_6` 8% |
| 7 | 3,000 | 600 | p50 118 | 387/2,955 | 1.8% of standard and 0.5% of hot writes | 41/123; 73/145 | `fleet_2` 53% for two minutes |
| 8, just after a restart | 3,000 | 20 | 103/385 | 266/732 | 0 | | `fleet_9` 36% |

In the three alternating pairs, the standard p99 is **3.6, 5.1 and 4.4 times the skeleton's**, and 23 to 28 times the floor. The hot p99 is 4.4, 7.1 and 7.1 times the skeleton's. The goal is 1.4.
The last table's second set had 2.4 to 2.6 with a similar skeleton. These runs cannot tell whether the machines or the code made that difference. The CPU time per write is the same, and the
changes in between won or tied their comparisons on one machine ([origins](busy-origins.md), [frames](frames.md), [ranges](range-stalls.md)).

| Phase of load 3 | App as coordinator | Dispatcher | Fleet as coordinator |
|---|---|---|---|
| Queue, at the origin | 1/**345** | | 0/**268** |
| Trial | 9/99 | 1/9 | 2/22 |
| Sync of the vote | 4/39 | 1/8 | 1/21 |
| Other members | 16/93 | 25/135 | 21/127 |
| Witnesses | 7/34 | | 6/23 |
| Order | 11/77 | 15/82 | 2/64 |
| Sync of the commit | 2/21 | 1/9 | 1/19 |
| Apply | 4/**163** | 4/22 | 3/39 |
| Confirmations, at the origin | 22/286 | | 27/286 |

| CPU ms per committed shared write | Main threads | Workers | PostgreSQL | Sending | Waiting for a disk | Stolen | Idle | Main thread busy: median node, 90%, last |
|---|---|---|---|---|---|---|---|---|
| Load 3 | 6.7 | 5.6 | 4.9 | 7.7 | 0.6 | 2.8 | 45 | 18, 63, 82% |
| Load 7 | 6.9 | 6.0 | 5.1 | 8.2 | 0.6 | 4.5 | 43 | 18, 61, 80% |

The skeleton's nodes take 3.4 ms.

## The hot zone

Beside 300 other writes/s, with default settings. Each booking adds its three status updates and a read.

| Load | Bookings/s in the zone | Their latency | Failed | Other zones' bookings | The last table |
|---|---|---|---|---|---|
| 6 | 0 | | | 54/133 | |
| 5 | 300 | 257/719 | 0 | 73/391 | 63% fail |
| 4 | 500 | p50 811 | 7.3%, so **471/s commit** | 110/3,243 | 170/s commit |

The goal is 500/s within twice the 133 ms. In load 4, the waiting bookings kept the apps' SQL connections, so the reads had a p99 of 3.3 s too. `dispatcher_1`'s main thread was 80% busy.

## The comparison of copies at peak

Loads 9 and 10 followed load 8, while the peers compared their copies after the restart. The servers then took 5.9 and 6.4 ms per write instead of 5.1. The standard writes had 116/1,584 with 0.1% failures, and then
5.1% failures. 26 and 39% of the hot writes failed. **That does not isolate the comparison:** `fleet_9`, which the hot rows need, lost 63 and 55% of its cores in those two loads, and 99% of load 10's standard refusals named it.
The goal of 1.25x is not shown.

## Why the last ones were last

1. **Slower machines among the apps.** `app_6`, which took 6.4 ms for the loop, and `app_1` caused 63% of the wait for the last vote in load 3. Each used about 2.7 of its 4 cores. Every hot batch needs both.
2. **Stolen time.** In load 7, 83% of the failed standard writes named `fleet_2`, and 82% fell into the two minutes in which it lost half of its cores. They were refusals, after 192 ms at the median. Three of the ten
   minutes had no failure. With a similar loss for six minutes, the last table had 10%.
3. **More work on one thread.** `fleet_1`'s main thread is about 80% busy, and the dispatchers' 60 to 80%.

## What stands in the way

A write takes five times the skeleton's CPU time, so a busy member has little slack for a slow or stolen core, and a hot write waits for the slowest of 19. No single message or wait explains the gap: without any
ordering the p99 fell by 9% ([frames.md](frames.md)), and removing 350 calls per write gained 1% ([write-cpu.md](write-cpu.md)). An app with five cores instead of two busy ones took 4/9 ms per trial instead of 14/50
([busy-origins.md](busy-origins.md)). Larger machines for the apps are the next experiment, and were not tried because the time table fixes their size.
