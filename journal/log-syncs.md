# Which syncs a commit pays for, and who waits for them

## Problem

`gimlet` at 3,000/s on one 32-core virtual machine had a p50 of 66 ms while its busiest peer used 60% of a core. A point
read took 3.9 ms. Each peer synced its log, its mirror and its database one after another, on the event loop.

Forty processes that each wrote two files every 6 ms, on a similar machine:

| Method | p50 | CPU per pair, whole machine |
|---|---|---|
| `O_DSYNC`, in turn | 2.41 ms | 323 us |
| `O_DIRECT` and `O_DSYNC` | 2.59 ms | 277 us |
| Linux AIO `fdatasync`, both at once | 2.37 ms | 461 us |
| A C thread pool | 2.08 ms | 611 us |

Alone, a pair took 0.85 ms. No method is faster on a shared virtual disk, so only the number of syncs and the blocking
can change.

## Fewer syncs

| Option | Verdict |
|---|---|
| Sync the database at apply, and log `Applied` lazily (c96b420) | Needs a copy of the unsynced records in the database, and a retention round before witnesses may trim. A peer restored from its mirror could serve reads without an acknowledged commit. |
| No sync at apply: the prepare record and the witnesses suffice | Not built. After a power loss, a peer could serve nothing until it reached the witnesses. |
| **Chosen (2f848da):** sync `Applied` to the log and the mirror, then commit SQLite without a sync | One sync per pass serves prepares and commits. Two messages and the stored state went away. |

The price is that a direct reader of the SQLite file may see an earlier prefix between a power loss and the peer's restart.
The history checker saw the same on PostgreSQL, whose server restarts by itself, so that adapter commits synchronously.

By itself, on an overloaded 8-core machine at 1,000/s, p50 went from 340 to 274 ms (one run each). Together with
[congestion.md](congestion.md), three alternating runs at 3,000/s on 32 cores gave a standard p99 of 122-132 ms before and
84-90 ms after.

## Not blocking

| Option | Result |
|---|---|
| Inline, with threads after a run of slow syncs | Waiting for a core looked like a slow disk. 30 to 40% of the syncs went to threads, which added load exactly then. |
| Inline only | 32 cores, 3,000/s: p50 56 ms, p99 103 ms. 8 cores, 1,000/s: 51 and 154 ms. |
| **Chosen:** Linux AIO through `caio` | 32 cores: 50 and 102 ms. 8 cores: 71 and 244 ms. |

These are single runs on a noisy host. The expected large gain did not appear, and AIO is worse when 76 processes share 8
cores, because a blocked process batches more. It was kept for the deployment that matters: a peer with its own machine,
whose mirror is on a second disk, and whose reads and pings must continue when a disk stalls.

The two were then combined: a node synced inline while that took under a tenth of its time, and cancelled its timer when it
became idle. That took a small fleet from up to seven wake-ups per transaction to two. In three alternating runs of a
25-peer alliance at 200/s on a loaded machine, the fleets used 7.0, 6.4 and 6.4 CPU seconds before, and 6.3, 6.8 and 5.1 after.

The combination was a mistake, and 0b69385 removed it. The allowance was meant for idle nodes, but a busy one used all of it:
a dispatcher was blocked for 13% of its time. Three alternating runs at 3,000/s on 32 cores (311eb50, CPython 3.14), in ms:

| | Standard p50 | Standard p99 | Hot p50 |
|---|---|---|---|
| Combined | 17.2, 23.4, 16.9 | 36, 48, 31 | 29.2, 38.8, 28.7 |
| AIO only | 13.8, 18.3, 15.3 | 48, 38, 28 | 23.5, 30.6, 26.3 |

AIO alone uses 3% more CPU time there. On 8 cores at 2,400/s the difference was below the noise.

## Concurrent copies (8d73672)

An inline sync wrote the log and the mirror in turn. A checkpoint took six syncs on threads that competed for the
interpreter lock, and delayed commits by up to 60 ms. A mirror process was written through a thread for every frame.

Now a checkpoint is a generator that yields each descriptor to sync, and the writer submits the steps of all copies
together. The event loop writes to a mirror process itself. One background thread recycles and grows segment files.
SQLite checkpoints keep their thread too (906d817), because starting one blocked the event loop for up to 6 ms.

At 1,800/s on 8 cores, three alternating runs had a standard p99 of 208, 178 and 139 ms before, and 98, 109 and 76 ms after.
The load generator was probably not confined to those cores ([process-layout.md](process-layout.md)).

A review found no way to lose an acknowledged record:

| Event | Why it is safe |
|---|---|
| Power loss during a frame | Either copy may be one frame ahead. That frame was not acknowledged. |
| Power loss during a checkpoint | The order is: sync the spare, rename it, sync the directory, release older segments. |
| Power loss during recycling | Segments are renamed oldest first, and each rename is synced before the file is reused. |
| A sync fails | `caio` reports a negative result, and the node stops. A test now fails each of the eight syncs around a checkpoint. |
| The disk is full while a spare grows | The checkpoint requests it again, and stops the node if that fails too. |

The power-loss rows come from reading the code and from a test of the order of the steps.

## When to start a sync (da4e190)

With all files on tmpfs, the p50 on 8 saturated cores fell to a quarter, so syncs cost far more than their share of a profile.
On these machines' ext4, which has no journal, an `fdatasync` waits for the disk three times in sequence. `io_submit` also wakes a
kernel thread on the caller's core. Dispatchers that lost their core there waited about 20 ms, with their frames and replies unsent.

Separate runs cannot resolve 20% on these machines. So all nodes of one cluster switched to a random variant each second, and the
logarithms of the latencies were regressed on the variants within blocks of 6 to 9 s. The figures are ratios of the standard p50 and p99 to
those of a sync that starts before the pass's trials. The p99 is that of 200 ms intervals.

| Cores, writes/s | Seconds | Standard error of the p50 | After the trials | **Chosen:** after the frames and replies too | Also no frames before the trials |
|---|---|---|---|---|---|
| 8, 1,800 | 162 | 0.06 | 1.02, 1.06 | 0.80, 0.81 | 0.88, 0.90 |
| 32, 3,000, mixed | 110 | 0.10 | 0.89, 0.84 | 0.98, 0.93 | |
| 32, 6,000, mixed | 109 | 0.08 | 0.83, 0.82 | 0.80, 0.82 | |
| 32, 6,000, 14% steal time | 162 | 0.10 | 0.83, 0.86 | 1.05, 1.04 | 0.84, 0.86 |

The mixed rows also switched between three ways to write. At 6,000/s, direct writes gave 0.68 and 0.62. Starting the writeback
early with `sync_file_range` was expected to help, and gave 1.80 and 1.66.

## Direct writes: faster, but without a suitable library

The first table made `O_DIRECT` look useless. That was wrong: one asynchronous write with `O_DIRECT` and `O_DSYNC` wakes no kernel
thread at its submission. d3307be did that through `ctypes`. Three alternating runs at 6,000/s on 32 cores, in ms:

| | Standard p50 | Standard p99 | Hot p99 | Steal time |
|---|---|---|---|---|
| `caio` and `fdatasync` (350d941) | 127, 60, 39 | 342, 142, 90 | 451, 220, 131 | 14.5%, 0.8%, 0.2% |
| Direct writes (d3307be) | 68, 39, 28 | 146, 80, 50 | 202, 120, 76 | 7.7%, 0.8%, 0.2% |

350d941 reverted it, because the project builds on libraries. The hand-written system calls had proved the point within minutes: a
signal during `io_getevents` stopped the node. Each alternative then ran once on 12 or 13 machines of 8 cores, at 2,000/s. The
figure is the median ratio of its p50 to that of d3307be, and its noise is about 0.15.

| Method | Ratio | Obstacle |
|---|---|---|
| `caio` and `fdatasync` | 1.57 | |
| **Chosen:** the same, last in the pass | 1.27 | |
| Also `POSIX_FADV_DONTNEED`, which starts the writeback | 1.06 | `sync_file_range` does the same, and lost on 32 cores. |
| Direct `os.pwrite` on the event loop, last in the pass | 1.30 | No gain |
| The same on two threads | 1.28 | No gain |
| Direct, through `liburing` 2026.3.30 | 0.83 | It is an alpha release that asks for Linux 6.14. Containers often forbid io_uring, so `caio` would have to stay too. |
| Direct, through `libaio` 0.9.5 | Not run | It needs a system library that `pip` does not install. |
| Direct, through `caio` 1.0.2 | Not possible | It writes only `bytes`, which cannot be aligned. |

If `caio` comes to accept a buffer, restore `storage/tail.py` from d3307be. That is the largest known gain for many nodes on one machine.
