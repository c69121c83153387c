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

`O_DIRECT` was not tried again. It saved 14% of a sync's CPU time above, and `caio` has no aligned buffers.
