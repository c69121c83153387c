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
