# Many nodes on few cores

## Problem

`gimlet` took 4.9 ms of CPU time per write, of which the database engine explains 0.7 ms in isolation. Eight cores
allow 2.7 ms at 3,000/s. All figures here are from CPython 3.14 on virtual machines without hardware counters.

`perf` on 76 nodes that saturated 8 cores (0b69385):

| Part | Share of the nodes' time |
|---|---|
| Interpreter | 53% |
| SQLite | 5% |
| libc, msgspec, OpenSSL, uvloop | 3 to 4% each |
| `write`, `read`, `epoll_pwait` | 11% |
| Interrupts | 8% |
| File system calls | 6% |

Kernel threads, which run the syncs, add 10%. At 600/s (8d73672) a write caused 11.6 frames, 9.9 polls, 3.2 syncs and
3.3 timer wake-ups. Nine frames in ten held one type of message. An idle node wakes once a second, for 0.24 ms.

No function is expensive. But a fleet at a low rate needs about ten times as long for a transaction as the engine
does in a loop. That suggested cold caches, TLBs and branch predictors.

The comparisons on 8 cores in the next two sections pinned the processes after their start. That probably missed the
load generator in most runs: it used 2.2 s of CPU time at 1,800/s, against 1.4 s under `taskset`. They compare variants,
but their latencies are too low for 8 cores. The last section has no such error.

## What helped

A noisy machine hides gains of 10%. The first two changes were therefore applied to the even-numbered nodes of one
cluster, and measured as the ratio of their CPU time to that of the others.

| Change | Gain by itself |
|---|---|
| One address layout for all nodes (`setarch -R`) | 14 to 16% of the CPU time |
| `MADV_COLLAPSE`, which covers half of the heap | 3 to 7% |
| `SCHED_BATCH` with a 10 ms time slice (48d57d9) | Standard p99 at 2,400/s on 8 cores: 223, 252 and 140 ms before; 177, 136 and 120 ms after |

Branch predictors are indexed by virtual address, which is the likely reason for the first gain. Disabling address
randomization would weaken a network service, so `cluster up` forks its nodes from one process instead (1165090).

On a quiet machine, forks and huge pages together gained less. Three alternating runs on 8 cores:

| | Before | After |
|---|---|---|
| CPU seconds of all nodes in 5 s at 600/s | 24.2, 21.9, 22.5 | 22.5, 21.5, 20.3 |
| Standard p50 at 2,400/s, ms | 87, 60, 79 | 72, 54, 53 |

The time slice helps because a slow pass of a dispatcher was mostly waiting: for example, 7 ms on a core and 50 ms in the
run queue. `SCHED_BATCH` without the longer slice had shown no gain. With 76 nodes on 32 cores the slice gains nothing
either, so it applies only above four nodes per core.

`MADV_COLLAPSE` and the time slice were later removed; befe0ab is the last commit with them. Both need raw system calls, and
their gains were measured only with about ten nodes per core, which no member runs. Neither was timed on separate machines. The
forks stay, because they also share the imported modules.

## What did not

| Attempt | Result |
|---|---|
| mimalloc, whose heap huge pages cover to 90% (1165090) | p99 at 2,400/s of 136, 184 and 263 ms, against 116, 84 and 151 ms without. It also made glibc call `brk` twice per statement; 311eb50 prevents that for any allocator. |
| At least 3 ms between polls, for larger batches | Witnesses used 22% less CPU time, and the others no less. A small fleet has nothing to batch. |
| Blocking in every sync, for the same reason | p50 at 1,800/s of 52 and 50 ms, against 32 and 43 ms |
| Scheduler weights proportional to each node's load | The small fleets waited 100 ms in place of the dispatchers. |
| Pinning the small fleets to cores | No change |
| Disabling SQLite checkpoints, to find stalls | No change above the noise |

## Stalls

The first tariff change of an app makes about 60 participants connect to it at once. A handshake costs each side 1 ms.
It costs 5 ms where `openssl.cnf` prefers P-384, as it did for the earlier measurements on CPython 3.11, which
probably explains their stalls of 300 ms. That setting is the administrator's, so dejima does not override it.

A burst of handshakes now runs on four threads (6cc46df). In one process, 64 connection ends took 48 ms instead of 84,
and 130 ms instead of 371 with P-384 (medians of nine alternating runs). In `gimlet` with the 1 ms handshakes, the
slowest tariff change took 54 to 71 ms with threads or without.

Other suspects were negligible. All 76 nodes together ran two garbage collections in 15 s, of 2 and 5 ms. The first
use of a statement took at most 11 ms.

## Result

`taskset -c CORES dejima bench gimlet --scale 0.01 --rate RATE --warmup 4 --duration 5`, three alternating verified
runs, in ms. 7797e5c also includes changes to the protocol, the engine and the load generator.

| Cores | Rate | Commit | Commits/s | Standard p99 | Hot p99 |
|---|---|---|---|---|---|
| 8 | 1,800 | 8d73672 | All | 360, 194, 179 | 534, 253, 241 |
| | | 7797e5c | All | 171, 111, 161 | 228, 192, 218 |
| 8 | 3,000 | 8d73672 | 1,591, 2,391, 2,311 | Overloaded | Overloaded |
| | | 7797e5c | 2,425, 2,668, 2,467 | Overloaded | Overloaded |
| 32 | 3,000 | 8d73672 | All | 52, 41, 46 | 83, 65, 77 |
| | | 7797e5c | All | 32, 33, 38 | 50, 57, 57 |
| 32 | 10,000 | 8d73672 | 8,912, 9,627, 10,366 | Infinite, 1,269, 741 | Infinite, 760, 606 |
| | | 7797e5c | 9,851, 9,983, 9,683 | 316, 265, 812 | 457, 406, 658 |

Both goals are missed. At 3,000/s on 8 cores, the one generator process gets 0.4 cores and falls 0.8 to 1.7 s behind;
more processes were not tried. At 10,000/s the machine is 82 to 84% busy, and at least 16,000 arrivals per run waited for one
of the 2,000 vehicles; a larger `--scale` was not tried. The last run there had 9.5% steal time.
