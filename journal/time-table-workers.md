# Where the time goes with workers that evaluate attempts

## Question

`production` at full size committed 1,866 of 3,000 writes/s ([time-table-batches.md](time-table-batches.md)), with a dispatcher's main thread at 92%.
Since then, workers can evaluate attempts, claims use all workers, commits wait less for their order, and a hub limits its neighbors. Is 3,000/s sustained,
what do the workers gain by themselves, and what is the next limit? On one machine, the 76 nodes saturate 32 cores long before any main thread.

## Method

`production` at full size on 76 machines of the same sizes as in [the first table](time-table-b4dd146.md), 5 ms apart. CPython 3.14, PostgreSQL 15, and six generator
processes on one more machine. Runs 1 and 2 are of 196cfc58, and the others of c11179bb. Each took 15 to 25 s after a warm-up of 8 to 15 s, and **every run verified**.
The column "Attempts" is `attempt_placement`. All other settings were the defaults. b4dd146 did not run on these machines.

Stolen time came and went. No machine lost over 10% in a test of 4 s between two runs, but during each run some lost a third to a half. The skeleton's p99 at
3,000/s varied between 100 and 809 ms within a quarter of an hour. It ran within a minute of loads 3 to 5, and within four of the first two, so **a single ratio says little**.

## Against the limit

The floor is about 22 ms: seven hops, the client's round trip and three syncs. Latencies are p50/p99 in ms.

| Run | Offered/s | Attempts | Committed/s | Standard | Hot | Skeleton: standard; hot | Stolen |
|---|---|---|---|---|---|---|---|
| 1 | 1,500 | `auto` | 1,515 | **69/167** | 90/180 | 57/231; 112/245 | 2.5% |
| 2 | 3,000 | `auto` | 2,800 | 544, and 17% fail | 661, and 7% fail | 142/809; 233/434 | 6.6%; 30% and 21% at two apps |
| 3 | 3,000 | `auto` | 2,927 | 129/4,491, and 0.9% fail | 957, and 14% fail | 51/117; 77/159 | 4.3%; 37% at one app |
| 4 | 3,000 | `auto` | **3,001** | **137/495** | 273/1,187, and 0.3% fail | 79/257; 152/315 | Not recorded |
| 5 | 3,000 | `main` | **2,998** | 147/1,320 | 326/1,131, and 0.4% fail | 73/194; 115/233 | 4.6%; up to 14% at three apps |
| 6 | 300, and `--hot-zone-rate 500` | `main` | 1,107 | 55% of that zone's bookings fail, and 3% of those listed as `book` | 173/713 | | 2.7% |

The peak now commits, where 1,866/s did before, but not reliably, and no run was free of refusals. The best p99 is 1.9x the skeleton's and 22x the floor.

## Phases

| Phase | 1,500/s: app as coordinator | Dispatcher | Run 4: app as coordinator | Dispatcher |
|---|---|---|---|---|
| Wait for a trial | 0.1/3 | 0/1 | 2/30 | 0/4 |
| Trial | 6/16 | 3/21 | **16/105** | 3/60 |
| Sync of the vote | 3/8 | 2/10 | 7/41 | 3/18 |
| Other members | 16/77 | 19/47 | 22/135 | 36/135 |
| Witnesses | 6/10 | | 10/32 | |
| Order | 3/28 | **0.3**/28 | 9/64 | 9/82 |
| Sync of the commit | 1/6 | 1/9 | 3/16 | 2/17 |
| Apply | 2/8 | 3/17 | 7/82 | 7/87 |
| Confirmations, at the origin | 11/64 | | 23/209 | |

At 1,500/s the order took 21/87 ms at a dispatcher before, on noisier machines. At 3,000/s every phase at an app takes two to three times as long as at 1,500/s.

## What the machines did

CPU ms per committed shared write, summed over the 76 machines. "Sending" is the time of the tunnels and of all other processes. Disk time was not measured apart from the syncs above.

| Run | Main threads | Workers | PostgreSQL | Sending | Stolen | Idle | Main thread busy: median node, 90%, last |
|---|---|---|---|---|---|---|---|
| 1 | 9.4 | 6.8 | 6.3 | 10.8 | 3.6 | 107 (74%) | 10, 46, 70% |
| 3 | 7.3 | 6.4 | 6.4 | 7.8 | 3.2 | 43 (58%) | 19, 61, 86% |
| 5 | 7.2 | 5.6 | 6.5 | 7.6 | 3.3 | 42 (58%) | 19, 62, 89% |

The skeleton's nodes take 4.0 ms at 3,000/s. At 1,500/s the product takes 22.5 ms, against 23.9 in the first table, on other processors.

| Cores in use at 3,000/s | Main thread: `auto`, `main` | Workers: `auto`, `main` |
|---|---|---|
| `dispatcher_1` | 0.77, 0.89 | 1.69, 0.92 |
| `dispatcher_2` | 0.72, 0.84 | 1.46, 0.91 |
| `fleet_1` | 0.86, 0.85 | 1.35, 1.45 |
| An app | 0.50 to 0.62, 0.51 to 0.64 | 0.59 to 0.70, 0.61 to 0.73 |

So attempts in workers take 0.12 cores off a dispatcher's main thread, for 0.55 to 0.8 more in the workers. One run of each cannot show their effect on the latency.

## Why the last ones were last

1. **A slower machine.** An app uses 2.4 of its 4 cores, with the tunnels. In run 3, `app_2` lost 37% of them, and caused 59% of the wait for the last vote.
   Every hot write needs all eight apps, so 14% of those waited over `max_queue_delay_ms`.
2. **More work on one thread.** A peer's own writes stay in its main process, so `fleet_1` now has the busiest main thread. The dispatchers' are still 70% full, with
   locks, history, log and applies. 6,000/s is out of reach while that holds.
3. **The clients' pools.** The generator has SQL connections for a mean transaction of 200 ms. Once a member is slower, its reads and local writes queue for them too.
   Nearly all standard failures of runs 2 and 3 were on the SQL port.
4. **In the hot zone,** `dispatcher_1`'s main thread was 89% busy, a batch's trial took 50 ms, and 223 bookings/s got their outcome. It was not run with `auto`.

PostgreSQL used 0.6 to 0.8 cores at the three nearly idle dispatchers of run 6. The cause was not examined.

## A wrong guess

The stolen time looked like the delay of waking an idle virtual core. But with a spinning process of the lowest priority on every core, the skeleton took 80/160 ms instead of 52/100.
