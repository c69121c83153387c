# `gimlet` on 76 machines: HTTP workers, full size and 30 minutes

## Method

Each node had its own virtual machine: 4 cores for the 8 apps and the 3 largest fleets, 3 for the dispatchers and the
airport, and 2 for the others. Six more machines generated the load. The commands are under "Several machines" in
`docs/benchmarks.md`. Python was conda-forge's 3.14.8, with fsync, TLS and a mirror directory on the peer's own disk.

The cores were shared AMD EPYC cores, whose speed can differ by a factor of 2. Traffic passed through tunnels that use
the machine's own cores. Compared clusters ran on the same machines, and took their loads in turn. Unless stated, a load is
20 s at 3,000/s after a 4 s warm-up, and the peers with 4 cores have `http_workers = 2`. Latencies are p50/p99 in milliseconds.

`python -m benchmarks.floor` on the five 3-core machines:

| Operation | Medians | p99s |
|---|---|---|
| Round trip between nodes, configured as 5 ms | 5.0 to 5.9 | 7.8 to 9.3 |
| Round trip to a client | 1.8 to 3.0 | 3.3 to 7.4 |
| Sync on the root disk | 0.24 to 0.58 | 0.5 to 2.6 |
| Sync on a loop device | 0.49 to 1.36 | 1.1 to 7.6 |

Seven hops, the client's round trip and three syncs make a floor of **23 ms** on the root disk, which is the default below.

## HTTP workers at `--scale 0.01`

Commit 8d73672 with one line changed, because this build of Python has no `os.memfd_create`. f0af298 fixes that.
Every load was verified, and none had an infinite latency.

| Workers | Disk | Standard | Hot | Writes from `fleet_1` |
|---|---|---|---|---|
| 0 | Loop device | 57/126, 51/91, 51/93 | 111/213, 94/166, 93/161 | 83/182, 63/126, 60/125 |
| 2 | Loop device | 47/84, 46/83, 48/83 | 92/167, 87/182, 85/130 | 58/120, 53/115, 58/112 |
| 2 | Root | 44/75, 47/82, 48/85 | 81/146, 84/130, 86/173 | 49/104, 56/107, 58/118 |
| 2, at 200/s for 15 s | Root | 33/53 | 58/108 | 33/80 |

The workers gain about 3 ms at the standard p50 and 10 ms at its p99. The hot p99 and the faster disk show no difference
beyond the range of the runs. In the first load without workers, `fleet_1` had 58% of a core of steal time.
Its main thread used 79% of a core without workers, and 73% with them. The two workers used another 32%.

The earlier 61/122 and 113/186 came from Python 3.11, fewer cores, other machines and an older commit, so most of the difference
from them is not due to the workers.

**The targets of 2x and 3x the floor are missed: the medians are 3.6x and 6.3x.** They are missed at 200/s too.

## Where the latency goes

Mean milliseconds from `dejima_phase_seconds`, at 200/s and at 3,000/s. The last two origins also send hot writes.

| Origin | `queue` | `decide` | `apply` | `confirm` |
|---|---|---|---|---|
| `fleet_4` | 0.2, 0.1 | 17.4, 20.0 | 1.4, 3.9 | 10.4, 19.4 |
| `fleet_1` | 2.1, 2.9 | 18.9, 28.7 | 3.6, 10.2 | 6.0, 9.9 |
| `app_3` | 6.7, 8.2 | 20.0, 24.5 | 2.9, 6.3 | 7.9, 13.8 |

- At a lightly loaded origin, most of the added latency comes after the decision. The probable cause is that commits wait for
  undecided earlier attempts at the busy members. No run traced that.
- Standard writes through the two dispatchers that relay hot rows took 48/84 and 51/87, and through the other two 42/72.
  Those that touch `fleet_1` took 53/89.
- The fastest 1% of the hot writes took up to 44 ms at 200/s and 59 ms at 3,000/s. The four rows had the same latency.
- The main threads used 77% of a core at `fleet_1`, 48 to 69% at the dispatchers, 41 to 57% at the apps, 31% at the witnesses and 27% at
  the airport. `fleet_1` and the dispatchers waited in the run queue for another 9 to 17% of the time. On their machines
  the tunnels, the kernel and the monitoring used another 55 to 95% of a core.
- A write cost 10.9 frames and 3.5 log syncs at the peers.

Shares of the main thread's samples in `py-spy record --nonblocking`, during a separate load:

| Peer | Sending frames | Trials | Applying | Syncs that block the event loop |
|---|---|---|---|---|
| `fleet_1` | 13% | 11% | 11% | 3% |
| `dispatcher_2` | 14% | 12% | 11% | 13% |
| `app_1` | 9% | 9% | 9% | 11% |
| `airport_1` | 9% | 4% | 2% | 6% |

**One slow member of the hot rows' groups delays the whole alliance.** For several minutes the machine of `app_5` had 155 to 193% of a
core of steal time. The cluster of the third row above then took 61/135, 59/145 and 55/116, and hot writes 125/246, 114/278 and 104/198.
That machine was replaced before the runs of 3aee05b.

## Later commits at `--scale 0.01`

Each pair of rows alternated, and every load was verified. The load at 200/s is a single run.

| Commit | Standard | Hot | At 200/s: standard, hot |
|---|---|---|---|
| f0af298 | 45/78, 46/86, 53/104 | 83/127, 83/125, 98/157 | |
| 3aee05b | 54/100, 48/84, 47/82 | 100/152, 83/130, 82/122 | |
| f0af298 | 52/101, 45/84, 46/82 | 94/148, 79/126, 80/133 | 32/46, 54/87 |
| 0405c89 | 49/86, 45/85, 46/82 | 82/125, 80/126, 77/127 | 33/48, 49/82 |

These commits reduce the engine's CPU time, and 0405c89 no longer blocks the event loop for a sync. No difference at 3,000/s exceeds the
range of the runs. In each load with a standard p99 near 100, `dispatcher_1` or `dispatcher_2` had about 55% of a core of steal time.
The main thread of `fleet_1` used 69 to 76% of a core in all twelve loads.

## Round trips and delegation: c46e395

These loads ran in the order of the rows, on new machines at `--scale 0.01`. Every load was verified, and none had an infinite latency.
The load without delegation was the first of its cluster, and had a 15 s warm-up. A floor uses the medians of the five 3-core machines.

| Round trip | Client round trip, sync | Floor | Delegation | Standard | Hot | Read p99 | Generator lag p99 |
|---|---|---|---|---|---|---|---|
| 5.3 | 2.3, 0.42 | 22 | On | 50/125, 42/97, 45/138 | 104/228, 83/155, 90/190 | 14, 52, 90 | 2, 11, 29 |
| 2.3 | 1.9, 0.56 | 11 | On | 41/127, 38/113 | 92/226, 93/190 | 76, 71 | 21, 20 |
| 20.4 | 1.8, 0.51 | 75 | On | 101/200, 97/190 | 187/277, 178/262 | 87, 81 | 24, 25 |
| As in the first row | | 22 | Off | 44/144 | 315/1,137 | 98 | 30 |

**Steal time disturbed every load, so these p99s are not comparable with those above, and do not rule out a regression.**

- The machine of `app_3`, a member of the hot rows' groups, had 63 to 148% of a core of steal time. At 2.3 ms the airport's also had 80 to 99%.
- From the second load on, one of the six load machines had 36 to 50% steal time on its two cores. The read p99 rose with the generator's lag,
  although a read involves no second peer.

No load ran after the slow machines were excluded. Two differences exceed the range of the runs. The additional 15 ms of round trip add about
54 ms to the standard p50, against 53 ms to the floor, and about 92 ms to the hot p50. Without delegation, the hot p50 is 3.5 times as high and
the hot p99 6 times, in a single run.

Five concurrent reports of one cluster exceeded a dispatcher's `max_queued_verification_count` of 8. The four that failed were repeated in sequence.

## Full size

`--scale 1` has 200,000 vehicles and 40 million rides. At a73fa41 its first start timed out, and its report had not finished after
six minutes (`measurements.md`).

| Problem | Change | Result at full size |
|---|---|---|
| `cluster up` saw only its own host's CPU time, and gave up while other hosts loaded. | d79ce7c waits for neighbours that report no status yet. | Both starts succeeded. `dispatcher_2` was ready after 170 and 151 s. |
| A member served one verification at a time, so only two scanners ran in the alliance. | 81c6f84 runs four per member. | The report of a 20 s load, with all 215 groups, took 48 s. |
| The history was uncompressed, and the report's steps ran in sequence. | d306151 compresses it and runs them concurrently. | 30 minutes take 605 MiB. The report of 13.6 million operations took 180 s, and its machine used at most 5.9 GB. |

Of the 151 s, loading the rows and the mirror's snapshot took about 22. The rest is the first digest of each shared table, which the
dispatcher computes on its main thread, where it cannot answer a status request. Scanner processes would shorten that. It happens
once per alliance, and was left as it is.

### Against 1% of the size

One report verified all loads of a full-size cluster together.

| Commit | Scale | Standard | Hot | Ratio of the median p99s |
|---|---|---|---|---|
| 3aee05b | 1 | 54/102, 47/84, 46/83 | 100/150, 88/133, 82/121 | **1.01 and 1.03** |
| 3aee05b | 0.01 | 54/100, 48/84, 47/82 | 100/152, 83/130, 82/122 | |
| f0af298, with the slow `app_5` | 1 | 65/164, 62/154, 58/156 | 132/381, 127/260, 116/292 | 1.16 and 1.18 |
| 8d73672, with the slow `app_5` | 0.01 | 61/135, 59/145, 55/116 | 125/246, 114/278, 104/198 | |

Both comparisons meet the target of 1.25. The databases fit in the page cache, so no run measured reads from a cold disk.

### 30 minutes at 3,000/s: 3aee05b

One verified run of 12.6 million operations, with 2,990 commits/s. None timed out or was refused without cause. Steal time was 2.7%.

| Class | p50 | p99 | p99.9 | Maximum | p99 of each tenth |
|---|---|---|---|---|---|
| Standard | 46 | 86 | 114 | 1,786 | 98, 88, 84, 85, 83, 82, 85, 80, 82, 87 |
| Hot | 89 | 154 | 209 | 498 | 173, 152, 161, 166, 134, 150, 168, 123, 131, 130 |
| Local | 5.9 | 23 | 35 | 138 | 21 to 25 |
| Read | 3.4 | 11 | 19 | 1,533 | 9 to 14 |

The two maxima above 1 s fell in the same second, and the write came from `fleet_4`. Under 1% of that second's standard writes were
affected, and the cause is unknown. No other second had a standard write above 347 ms.

| Resident MB | Idle, before the first load | Median of the last tenth | Peak | Target |
|---|---|---|---|---|
| Peer without workers | 71 to 85 | 76 to 89 | 176 at a dispatcher | 60 idle, 256 at peak |
| Peer with 2 workers | 69 to 75, without them | 162 to 169 | 247 | The same |
| Witness | 43 | 51 at `witness_1` | 52 | |

The last two measured columns include child processes, count shared pages once for each, and come from one sample per second.

- **The idle target is missed.** On this Python, importing a peer's modules alone takes 57 MB, of which sqlglot has 13.
- Memory is flat. `fleet_1` went from 167.7 to 168.3 MB, and `dispatcher_2` stayed at 87.3. The largest growth between the
  two halves was 3.2 MB, at `fleet_39`.
- No log exceeded 33.6 MB, mirror included. The busy peers had that size throughout, and small fleets grew up to it.
- The largest SQLite write-ahead log went from 8.9 to 10.3 MB, and stayed there in the second half.

### Restart: 3aee05b

After the 30 minutes, the two peers below got SIGKILL under a load of 3,000/s, and were started 1 s later with a warm page cache.
The report above verified this load too. The target is 5 s.

| Peer | Database, MiB | Seconds from the start to the first read | Until all its groups take writes |
|---|---|---|---|
| `dispatcher_2` | 572 | 1.75, 1.86, 1.86 | 1.77, 1.88, 1.87 |
| `fleet_1` | 640 | 1.68 | 1.72 |
