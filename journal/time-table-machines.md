# Where the time goes on 500 one-core machines

## Question

[The first run on 1,000 one-core machines](scaling-machines.md) committed 20,326 writes/s at a standard p99 of 135 ms, and the commit protocol has been redesigned twice since.
Do such machines now sustain 30,000/s within 150 ms with at least 5,000 peers, and what is the first limit? Do the promises hold when 1% of the machines lose power, with their
unsynced writes, while others are partitioned? One machine can neither run 5,000 peers nor lose its page cache.

**A cluster of 1,000 machines was refused, and 500 was the largest available.** They ran 34 regions at the earlier density, where the target corresponds to 15,000/s, and then
69 regions, which have 5,037 peers. **The target is missed: the p99 is within 150 ms only at a third of that rate, and befe0ab is faster on the same machines.**

## Method

85eb8154 on CPython 3.14, `minimal` on SQLite at `--scale 0.01`, default settings. Each machine has one virtual core and 4 GiB, the least round trip is 1 ms, and traffic passes through
tunnels that use that core. Each region has one machine for its generator, and 13 or 14 servers (34 regions) or 6 or 7 (69 regions). Latencies are p50/p99 in ms. Each row is one load of 20 s,
or 15 s with 69 regions. The loads of a table's version ran in ascending order on one cluster, after a warm-up of 8 s for the first and 4 s for the others.

It differs from the first run in three ways, for both versions. Nodes were placed by each machine's speed in a loop of 6 s, which ranged from 0.47 to 1.46 times the median. Each app had changed a tariff before the loads, in place of
80 s of warm-up. And each machine sent the machines of its own and the adjacent regions a datagram every 10 s, because an idle tunnel delays its first packet. The start did not include the round of pings described below.

## 34 regions, 2,482 peers

| Version | Offered/s | Committed/s | Standard | Failed | Hot | Regions' standard p99: median, 90% | Regions within 150 ms |
|---|---|---|---|---|---|---|---|
| 85eb8154 | 5,000 | 4,990 | 23/**146** | 0 | 46/472 | 92, 323 | 25 |
| | 7,500 | 7,371 | 26/infinite | 1.0% | 59/infinite | 133, 316 | 21 |
| | 10,000 | 9,874 | 34/infinite | 1.7% | 87/infinite | 220, 385 | 10 |
| | 15,000 | **14,723** | 65/infinite | 2.4% | 217/infinite | 623, 2,838 | 0 |
| befe0ab | 10,000 | 9,931 | 19/297 | 0.1% | 37/975 | 65, 440 | 27 |
| | 15,000 | 14,898 | 24/371 | 0.4% | 50/763 | 113, 381 | 24 |

All loads were verified. A failed write was refused without cause or took over 5 s. All those at 7,500 and 10,000/s, and 95% of those at 15,000/s, were in one region. The other 33 had standard p99s of 176, 249 and 1,220 ms.
That region's generator began its last two loads late, because the previous ones had not drained. befe0ab ran 18 minutes later with the same placement, so its stolen time differed.

### Phases at 10,000/s, in those 33 regions

| Phase | App as coordinator | Dispatcher | Fleet as coordinator |
|---|---|---|---|
| Trial | 0.5/16 | 0.6/11 | 0.5/9 |
| Sync of the vote | 2.0/22 | 1.8/18 | 2.5/21 |
| Other members | 8.6/87 | 10.4/82 | 6.3/77 |
| Witnesses | 3.8/30 | | 3.6/19 |
| Order | 0.3/44 | 0.1/39 | 0.1/32 |
| Sync of the commit | 1.7/23 | 1.1/17 | 1.7/17 |
| Apply | 0.4/13 | 0.4/8 | 0.4/7 |
| Sync of the database | 1.0/25 | 0.8/14 | 1.1/15 |
| Confirmations, at the origin | 6.7/144 | | 6.3/119 |

A trial or an apply is half a millisecond of work, so its p99 is time without the core.

### What the 466 servers did

Milliseconds per committed shared write. "Kernel" is its threads, which run the syncs. "Sending" is the tunnels and all other processes.

| Version, offered/s | Nodes | Sending | Kernel | Stolen | Waiting for the disk | Idle | Busy: median machine, 90%, last | Stolen: the same |
|---|---|---|---|---|---|---|---|---|
| 85eb8154, 5,000 | 20.6 | 6.8 | 6.3 | 1.6 | 1.6 | 56.5 | 36, 49, 81% | 0, 4, 37% |
| 85eb8154, 10,000 | 15.6 | 6.2 | 4.2 | 1.2 | 0.8 | 19.2 | 56, 72, 98% | 1, 7, 37% |
| 85eb8154, 15,000 | **12.6** | 5.2 | 3.0 | 1.3 | 0.4 | 9.2 | 69, 88, 100% | 2, 9, 31% |
| befe0ab, 10,000 | 10.0 | 5.1 | 3.5 | 0.7 | 0.9 | 26.7 | 39, 56, 98% | 0, 3, 56% |
| befe0ab, 15,000 | **8.3** | 4.9 | 2.3 | 0.5 | 0.6 | 14.7 | 50, 68, 99% | 0, 3, 43% |

**The limit** is 22,000/s: 466 cores divided by the 20.8 ms of a write at 15,000/s, with perfect balance. befe0ab's is 30,000/s. Both would rise somewhat with larger batches.

| Step, in seconds | Half of the machines | 90% | Last |
|---|---|---|---|
| From `cluster up` until all groups take writes | 10 | 12 | 14 |
| A region's verification of the four loads | 18 | 21 | 119 |
| A region's history check | 14 | 18 | 41 |

### Why the last ones were last

1. **Two machines became slow after the placement.** They had measured 1.2 times the median, so they got `dispatcher_86` and a large fleet. During the last three loads 30% of their time was stolen, and under 6% was idle.
   Their region was the one that failed, and the last to be verified. A node cannot move, and nothing else can do its work.
2. **A busy machine.** A region's p99 has a rank correlation of 0.56 to 0.68 with the use of its busiest machine, and of 0.50 to 0.56 with its highest stolen time.

## What stands in the way

**A node needs 1.5 times befe0ab's CPU time for a write of `minimal`.** On 28 such machines at 290/s per region, it was 1.3 times at a witness, 1.4 at an app, 1.5 at a large fleet, 1.6 at a dispatcher, and 2.3 to 2.8 at the 45 small fleets.
The tunnels' time rose by 17%, and the kernel threads' by at most 11%. So it is mostly the interpreter, and worst where the caches are coldest. A profile of the fleets showed no expensive function, and I did not bisect it.

The rehearsal on those 28 machines, with two regions. Each cell has both regions' standard latencies:

| Version and placement | 290/s per region | 435/s per region |
|---|---|---|
| 826c3dd5 after a rename, equal hosts | 54/360, 64/3,325 | 161/4,859, 558/infinite |
| befe0ab, the same | 28/99, 28/121 | |
| 274005a4, by speed | 66/438, 56/261; later 58/352, 59/333 and 48/233, 46/187 | |
| The same with `SCHED_BATCH` and a 10 ms slice, twice | 77/488, 51/359 and 55/279, 62/526 | |
| The same with `MADV_COLLAPSE` | 41/203, 37/176, with 5% less CPU time | 122/1,499, 74/640 |
| befe0ab, by speed | 28/101, 20/45 | 37/118, 29/104 |
| 85eb8154, by speed | 95/infinite, 44/252 | 193/1,191, 111/1,437 |

My first guess was that befe0ab owed its lead to those two settings, which it still had. The time slice gained nothing, and huge pages a seventh of the gap in CPU time. Placement by speed was kept, together with the airport's weight of 2.8 and a witness's of 0.4 in place of 0.3, which
the measured CPU times gave. The three were not timed separately, and the gain is within the noise except in the region that had a witness and an app on the slowest machine. Smaller regions were not tried.

### Status requests caused storms of pings

A status request pings all neighbors, and the tariff group makes 67 members neighbors. `cluster up` polled every peer, so a start took 37 to 53 s, against befe0ab's 6 to 15. Since 274005a4 it polls with `probe=false`, and
pings once at the end: 12 to 27 s. The history checker's feed reader had caused the same traffic every second, and now sends none.

One such round on busy cores then sustained itself: every slow pong made its sender watched, and a region's fleets sent 16,000 pings a second for several seconds. With up to 25 nodes on a core, no machine was ready after 45 s.
db8074d7 [bounds those pings](frames.md#a-storm-of-pings). **The runs here predate it**, so a storm may have deepened the overload of the slow machines. Their starts avoided that round, but verifications and recoveries did not.

## 69 regions, 5,037 peers

Twelve nodes share a core. Half of the machines were ready after 20 s, and 90% after 30 s. The region of one of the two slow machines was not ready after 60 s.

| Offered/s | Committed/s | Standard | Failed | Regions' standard p99: median, 90% | Regions within 150 ms | Busy: median machine, 90% |
|---|---|---|---|---|---|---|
| 3,500 | 3,450 | 26/1,840 | 0.6% | 136, 603 | 38 | 37, 55% |
| 7,000 | 6,904 | 42/infinite | 2.0% | 388, 2,199 | 8 | 61, 80% |

68 regions were verified. In the last one, a peer on that slow machine answered no status request during the comparison, so **it is not verified**.

## Power loss and partitions

Each audited load took 60 s on a new alliance. Five random machines were partitioned from all other servers, but not from the clients. About 5 s later, five others lost power and their unsynced writes, and were restarted
after 4 s more. A fault counts until the machine's groups took writes again: 19 to 30 s for a power loss, and 23 to 53 s for a partition. A region's check got only the faults of its own and the adjacent regions.

| Regions | Offered/s | Nodes that lost power; were partitioned | Committed writes, shared and local | Not committed | Feed events | Reads | P1, P2, P3, P5, P6, final state | P4 |
|---|---|---|---|---|---|---|---|---|
| 34 | 5,000 | 27; 28 | 388,103 | 11,946 | 1,528,344 | 961,174 | 0 | **489** |
| 69 | 2,500 | 58; 52 | 194,501 | 8,267 | 846,996 | 1,027,775 | 0 | **208** |

**Both checks therefore fail, on availability alone.** P4 allows a refusal only during a recorded fault, and a lack of CPU time is none. Of the 489, 470 were shared writes refused because a peer on one of the two slow machines was unreachable.
The other 19 were local writes on one of them that stayed `pending` or timed out. Those machines were idle for under 2% of the time, and had 23 and 26% stolen.

The 208 were in 12 regions, and 145 of them in the two that had those machines. The verdicts list up to 20 for each region. In seven regions those are all from the first 5 s of the load, on cold peers. All name machines that were then 0 to 24% idle. I did not
attribute the unlisted ones. No order cycle ran through several regions.
