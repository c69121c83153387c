# Where the time goes at b4dd146

`dejima bench gimlet --profile production` at full size: 200,000 vehicles and 40 million rides, 84 GB in all. One virtual machine
per node, 5 ms apart, and 2 ms from the load: 8 cores for each dispatcher and the two largest fleets, 4 for each app, the airport
and six fleets, and 2 for the rest. CPython 3.14, PostgreSQL 15, default settings, runs of 20 to 25 s.

The machines were noisy: up to 2 cores of one were stolen, and processors differed. Their traffic passes through tunnels that use
their own cores. The skeleton had a p99 of 71 ms at 3,000/s on quieter machines, so compare only within this page.

## Against the limit

The **floor** of a write is about 22 ms: seven hops, the client's round trip and three syncs. An interactive one adds 8 ms.
The **skeleton** has the same messages, syncs and kind of database, but small tables and no rules or conflicts. It ran on the same
machines, in four slices of 3 s per rate. Latencies are p50/p99 in ms.

| Offered/s | Committed/s | Standard | Bookings | Hot | Skeleton: standard; hot |
|---|---|---|---|---|---|
| 300 | 298 | 60/167 | 80/179 | 77/163 | |
| 700, three runs | All | 63/149, 68/232, 72/296 | 83/167, 88/323, 94/374 | 96/218, 103/347, 199/648 | 40/112; 82/158 |
| 1,100 | 1,088 | 77/455 | 98/788 | 183/518 | |
| 1,500, two runs | 1,505, 1,485 | 92/2,483, 112/infinite | 123/3,776, 151/infinite | 167/315, 515/1,796 | |
| 2,200 | 1,939 | 262, and 17% fail | 43% fail | 317/788 | |
| **3,000** | **1,994** | 491, and 38% fail | **67% fail** | 28% fail | **64/171; 115/228** |
| 6,000 | | | | | 146/406; 237/437 |

A write fails if it is refused without cause or takes over 5 s. The state verified after all runs up to 2,200/s but the last at 700/s.
That one followed the run at 3,000/s, and the verification of both failed with 617 violations. The 20 that it lists are closing writes
of the overloaded run that "never got a final outcome". A profiler ran at four peers during the second run at 1,500/s.

## Phases at the origin

From `dejima_phase_seconds`, interpolated in coarse buckets. These are the runs that are listed first above, with their hot writes.

| Origin | Rate | `queue` | `decide` | `apply` | `confirm` |
|---|---|---|---|---|---|
| Apps | 700 | 0.4/92 | 41/99 | 7/48 | 12/77 |
| | 1,500 | 0.4/192 | 63/**3,604** | 17/100 | 26/123 |
| | 3,000 | 8/1,983 | 191/**8,821** | 70/415 | 100/582 |
| Fleets | 700 | 0.3/80 | 34/83 | 5/49 | 9/58 |
| | 1,500 | 0.3/134 | 37/143 | 12/99 | 15/98 |
| | 3,000 | 0.4/1,400 | 90/705 | 68/475 | 42/476 |

## What the machines did

CPU ms per committed shared write, summed over the 76 machines, with its share of the reads and local writes:

| Rate | Main processes | Workers | PostgreSQL | Sending (tunnels and other processes) | Stolen | Idle | Skeleton's nodes |
|---|---|---|---|---|---|---|---|
| 700 | 13.0 | 8.3 | 8.1 | 20.7 | 9.9 | 246 (80%) | 6.4 |
| 1,500 | 9.5 | 7.5 | 6.9 | 13.4 | 8.3 | 99 (69%) | |
| 3,000 offered | 9.7 | 6.6 | 6.1 | 12.0 | 8.0 | 63 (60%) | 3.9 |

| Rate | Main thread busy: median node, 90%, last | The last one's two trial workers | Frames, log syncs per write | Hot batches/s | Claim waits/s |
|---|---|---|---|---|---|
| 700 | 5, 32, 48% | | 20, 5.8 | 31 | 7 |
| 1,500 | 10, 43, 75% | 67 and 24% | 15, 3.9 | 20 | 153 |
| 3,000 offered | 16, 67, 85% | 75 and 12% | 17, 2.3 | 5 | 666 |

The disks of the twelve busiest nodes were at most 25% busy, and their PostgreSQL backends rarely waited.

## Why the last ones were last

1. **They waited for each other.** Bookings collapse first, at about 20 per second in one zone of an ordered dispatcher, while
   most of its 8 cores are idle. They then hold the apps' SQL connections, so at 3,000/s even 27% of the reads fail.
2. **More work on one thread.** The dispatchers' main threads, then those of `fleet_1` and the apps, saturate near 2,000/s.
   Their profile is flat. Workers cost 70% as much again, and one trial worker gets most of the work.
3. **A slower machine.** A hot batch waits twice for the slowest of 19 members, and the next batch waits for it. At 700/s, their rate
   varied between 13 and 31 per second from run to run.
4. **A stall spreads.** Even at 300/s, the p99 of `apply` is 47 ms. The likely cause is that commits wait for an earlier
   undecided attempt whose machine has stalled. No trace confirms it.

## Other operations at full size

| Operation | Time | Why |
|---|---|---|
| First start | Loading takes 1 to 2 minutes. The dispatchers were ready after about 6 to 12 minutes. **`cluster up` exited 1 at all 73 peers.** | `summarize_rows` hashes every shared row in Python, on one of 8 cores. A scan does not count as progress. |
| `bench report`, with its comparison of copies | 4 minutes | |
| `dejima verify` beside 700/s | Hot p99 1,194 ms, against 648 before; standard unchanged. One unverified run. | The workers and PostgreSQL use 2.5 times their usual CPU time. A comparison runs hourly by default. |
| `kill -9` of a dispatcher at 700/s, restarted 1 s later | Its writes were refused for 5 s | |
