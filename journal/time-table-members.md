# Where the time goes with 1,049 members

## Question

One machine starts the alliance of `--fleets 1000 --apps 32 --dispatchers 16` on SQLite and commits a tariff change, but has neither the memory for
1,049 PostgreSQL members nor the cores for their load. Does `production` sustain 10,000 writes/s there, how does its p99 compare with that of the
73 members at 3,000/s on the same machines, and what is the first limit? At about 30 ms of CPU time per write, that takes some 500 cores.

## Method

84 virtual machines with 504 shared cores, 5 ms apart. Each app, witness and the airport had one of 4 cores, each dispatcher one of 6 or 8, and the four largest fleets one of 8. The other 996 fleets
shared 28 machines of 8 cores, with one PostgreSQL 15 server on each. Four more machines ran 24 generator processes. CPython 3.14, default settings, 200,000 vehicles and 4 million rides (`--rides-per-vehicle 20`).

The 73 members ran on the same machines, one on each, beside the idle large alliance. Each app of the large one had changed a tariff before the loads, so its connections were open.
A load took 15 or 20 s after a warm-up of 8 s. Latencies are p50/p99 in ms, and the floor is about 22 ms. Each row is a single run.

## First cluster: 25fcf9b6

| Members | Offered/s | Committed/s | Standard | Hot | Tariff: p50, maximum | Stolen | State |
|---|---|---|---|---|---|---|---|
| 73 | 3,000 | 2,982 | 93/332 | 201/399 | 232, 745 | 2% | Verified |
| 1,049 | 5,000 | 4,932 | **93/863**, none fails | 465/1,250 | 517, 1,359 | 5%; up to 30% at one app | Verified, in 187 s |
| 1,049 | 10,000 | **5,923** | 31% fail | 91% fail | 3,484, and 28% fail | 5%; 52% at an app of the hot rows | Not verified |

The skeleton printed nothing within 50 s, so there is no ratio to it. A start and two loads were lost to the tools. A PostgreSQL server took a port that the inventory had planned for a node, which needs a `base_port` above 10,000.
With 20 generator processes, two of them got only vehicles that two dispatchers share. And one load machine had not connected by `--start-at`: 30,000 SQL sessions take about 40 s to open.

All groups took writes 31 s after `cluster up`. Afterwards an idle fleet used 0.4% of a core and 71 MB of proportional memory, an app 0.6 to 1.9% and 230 MB, and **a witness 22%**, for 2,600 heartbeats a second.

### Phases at 5,000/s

| Phase | App as coordinator | Dispatcher | Fleet as coordinator |
|---|---|---|---|
| Trial | 5/41 | 3/41 | 2/53 |
| Sync of the vote | 3/22 | 1/15 | 2/21 |
| Other members | 23/173 | 28/153 | 16/127 |
| Witnesses | 12/50 | | 13/50 |
| Order | 5/72 | 2/99 | 0.2/72 |
| Sync of the commit | 1/12 | 1/13 | 1/19 |
| Apply | 2/23 | 3/50 | 3/**184** |
| Confirmations, at the origin | 25/442 | | 13/367 |

### What the machines did

CPU ms per committed shared write at 5,000/s. "Sending" is the time of the tunnels and of all other processes.

| Main threads | Workers | PostgreSQL | Sending | Stolen | Waiting for the disk | Idle | Main thread busy: median node, 90%, last |
|---|---|---|---|---|---|---|---|
| 13.7 | 5.8 | 7.8 | 12.8 | 5.0 | 1.3 | 56 (55%) | 3, 12, 84% |

The main threads take about twice as long per write as with [73 members](time-table-workers.md). The small fleets have 43 of their 68 cores. They take part in 1,700 tariff changes a second, and have nothing to batch.

### Why the last ones were last

1. **More work on one thread.** `fleet_1` has 13.4% of the vehicles, against 21.4% among 60 fleets. So 5,000/s loads it as 3,000/s does there, and 10,000/s needs twice that. Its main thread was 84% busy, and `fleet_2`'s 76%.
   Its own writes took 387/1,385, while those of `fleet_5` took 86/352 and those of `fleet_500` 81/149. It caused 36% of the wait for the last confirmation.
2. **The hot rows.** They need `fleet_1`, `fleet_2` and their dispatchers, and their rate grows with the total. At 10,000/s, `dispatcher_2` refused 17,000 standard writes as overloaded.
3. **The witnesses** were 64% busy, and their phase took twice as long as with 73 members. They are the next limit.

## Second cluster: 658feb00

The same method on new machines, so the two clusters do not isolate the effect of a commit. One report verified the three loads of the large alliance together, in 90 s.

| Members | Offered/s | Committed/s | Standard | Hot | Tariff: p50, maximum | Stolen |
|---|---|---|---|---|---|---|
| Skeleton, 76 nodes | 3,000 | | 35/69 | 55/91 | | |
| 73, verified | 3,000 | 2,973 | 78/387 | 249/602 | 233, 1,024 | 2% |
| 1,049 | 5,000 | 4,997 | **69/237**, none fails | 129/470 | 372, 593 | 4%; 31% at one machine of fleets |
| 1,049 | 7,000 | 6,979 | 115/649, none fails | 258/697 | 720, 1,899 | 5%; 35% at one app |
| 1,049 | 10,000, see below | 9,498 | 137/3,220, 0.6% fail | 27% fail | 1,596, 3,783 | 39% at the machine of `fleet_22` |

**The last row understates the miss.** Two of the four load machines started 10 s late, so the full rate lasted about 13 s and covered only part of each measured interval.
Most of its failed standard writes were at `fleet_22`. The hot writes reached the limit of 2,048 open writes, or timed out in the queue.

| Phase at 7,000/s | App as coordinator | Dispatcher | Fleet as coordinator |
|---|---|---|---|
| Trial | 6/127 | 3/44 | 2/23 |
| Sync of the vote | 3/50 | 1/8 | 1/13 |
| Other members | 22/163 | 25/184 | 19/173 |
| Witnesses | 8/39 | | 8/22 |
| Order | 6/99 | 8/99 | 0.2/82 |
| Sync of the commit | 1/22 | 1/7 | 1/12 |
| Apply | 3/99 | 3/23 | 2/39 |
| Confirmations, at the origin | 23/173 | | 17/222 |

| CPU ms per write | Main threads | Workers | PostgreSQL | Sending | Stolen | Waiting for the disk | Idle | Main thread busy: median node, 90%, last |
|---|---|---|---|---|---|---|---|---|
| 5,000/s | 12.4 | 6.2 | 7.1 | 11.1 | 3.8 | 1.2 | 60 | 3, 10, 84% |
| 7,000/s | 11.3 | 5.5 | 6.3 | 8.9 | 3.5 | 0.8 | 36 | 3, 13, 87% |

At 7,000/s the last vote came most often from apps on machines with much stolen time (`app_18`, 19% of the wait). In the last row the busiest main threads were
`fleet_1` (87%), `fleet_2` (85%), `dispatcher_1` (78%) and the witnesses (65 to 69%).

All groups took writes 26 s after `cluster up`. Without load a tariff change took 0.3 to 0.6 s, but **an app's first one took 2.1 to 3.1 s**, because it opens the connections.
An idle fleet used 0.3 to 0.5% of a core and 114 MB resident, against 0.4 to 0.6% and 120 MB among 73 members. An idle dispatcher's cost grows with its fleets: 3.8% against 0.45%.
