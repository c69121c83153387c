# Earlier figures

The manual had these figures at befe0ab, except for the last section. Only that one has the `production` profile.

Every run had fsync, mirrors and TLS between nodes on, and its final state was verified. Clients used TLS except over loopback.
Latencies are in milliseconds, from the scheduled arrival to the outcome. [benchmarks.md](../docs/benchmarks.md) describes the workloads and commands.

The machines were virtual, with shared AMD EPYC cores. The p99 of identical runs differs by 2x or more on them. Unless stated, they
ran conda-forge's CPython 3.14, runs lasted 4 to 20 s on 1% of the full data, and a figure is a single run. CPython 3.11 built
without profile-guided optimization reached three quarters of its rate on one hot row.

## Floors

**Latency.** A booking takes seven one-way hops between nodes (two for the deltas, one vote, two for the witnesses, one decision,
one confirmation), the client's round trip and three syncs. `python -m benchmarks.floor HOST PORT DIRECTORY` measured 5.3 ms per round trip between nodes
when 5 ms was configured, 2.0 ms to the clients and 0.4 ms per sync. That makes **22 ms**.

**CPU.** One shared write of `gimlet` means 6.1 trials and applies, counting the 19 peers of a hot write. It also causes 11 TLS frames, 3.5 log syncs
and 2.3 HTTP requests. At ad32f3f on CPython 3.11, bare SQLite needed **0.3 ms** per write (`python -m benchmarks.sqlite_floor`), the engine with its views, rules and locks
0.7 ms (`python -m benchmarks.engine gimlet`), and all processes together 4.9 ms. On 8 saturated cores they now use **2.6 ms**, with the generator.
Most of that is the fixed cost of waking 76 Python processes for small events.

## `gimlet` on separate machines

3,000 writes/s, with one machine of 2 to 4 cores per node and six for the load. The 11 busiest origins have `http_workers = 2`.

| Round trip | Commit | Floor | Standard p50 | Standard p99 of each run | Hot p50 | Hot p99 of each run |
|---|---|---|---|---|---|---|
| 5 ms | ddf7552 | 22 | 44 | 68, **75**, 84 | 79 | 110, **132**, 142 |
| 5 ms, alternating with the first row | e0e491c | 22 | 46 | 81, 77, 80 | 81 | 134, 123, 121 |
| 2 ms | ddf7552 | 11 | 29 | 52, 56 | 51 | 80, 89 |
| 20 ms | ddf7552 | 75 | 97 | 124, 129 | 173 | 213, 209 |
| 5 ms, quieter machines | 3a922e1 | 22 | 40 | 82, 66, 67 | 73 | 130, 103, 102 |
| 5 ms, noisier machines | c46e395 | 22 | 45 | 125, 97, 138 | 90 | 228, 155, 190 |
| The same without delegation | c46e395 | 22 | 44 | 144 | 315 | 1,137 |

The floors assume the configured round trip. One pair of the first row's machines measured 7.2 ms, 3.1 ms to the clients and 0.8 ms per sync, which makes 30 ms.

The goal is a p99 within 2x of the floor, and 3x for hot rows. It is met at 20 ms, but the first row has 3.4x and 6x. A write passes about eleven event loops,
the busiest of them 75% occupied, and the bare round trip already has a p99 of 8 to 12 ms. In `python -m benchmarks.latency_model`, only less CPU time
lowers the p99. Removing a hop, a sync or the global order does not.

## `gimlet` on one machine

All 76 nodes and the load generator, over loopback. From 5,000/s on, the runs have `--scale 0.04` or more and `--http-workers 1`.

| Cores | Writes/s | Commit | Standard p99 of each run | Hot p99 of each run |
|---|---|---|---|---|
| 8 | 1,200 | c142f68 | 66, 73, 34 | 101, 109, 52 |
| 8 | 1,500 | ddf7552 | Median of ten 65 (34 to 129) | 106 (54 to 191) |
| 8 | 3,000 | ddf7552 | Median of ten 361 (171 to infinite) | 531 (284 to infinite) |
| 32 | 3,000 | ddf7552 | 26, 26, 29 | 42, 43, 46 |
| 32 | **6,000** | ddf7552 | 61, 68, 69 | 89, 101, 99 |
| 32 | 8,000 | c142f68 | 284, 167 | 377, 248 |
| 32 | 10,000 | c142f68 | Overloaded; 9,727/s commit | |
| 32 | 18,000 | c142f68 | Overloaded; 8,761/s commit | |

Both p99s stay under 100 ms up to between 1,200/s and 1,500/s on 8 cores, and about 6,000/s on 32. The goals are 3,000/s and 10,000/s, and CPU time is the limit.
The runs of ddf7552 have `--processes 3` from 3,000/s on. At 18,000/s, 99% of the writes that do not fit get `overloaded` within 0.8 s.

The **baseline** is c96b420, the first commit that passes the verifier at any load. On CPython 3.11 its p99s were 28 and 37 ms at 200/s and
165 and 296 ms at 400/s on 8 cores. On 32 cores they were 116 and 184 ms at 1,000/s, and writes timed out at 3,000/s.

![Latency against load on 32 cores](latency.svg)

With every member on PostgreSQL, three runs at 3,000/s on 32 cores had p99s of 427, 169 and 147 ms, and 569, 233 and 191 ms for hot rows (890fb50).
The first had 15% steal time. The largest fleet waits for its server at every trial.

## `chain` against two-phase commit

Commits per second on the same 8 cores at 6f6a05a: the median and range of three alternating runs.

| | Uniform keys | One row |
|---|---|---|
| PostgreSQL two-phase commit, 32 and 2 clients | 2,519 (2,340 to 2,625) | 631 (631 to 679) |
| dejima, 1,024 clients, `http_workers = 1` | 11,289 (10,113 to 11,362), **4.5x** | 13,056 (12,654 to 14,996), **20.7x** |
| dejima, 1,024 clients | 8,539 (8,355 to 9,570), 3.4x | 11,806 (11,066 to 13,705), 18.7x |
| dejima, 48 clients | 3,347 (3,175 to 3,511), 1.3x | 2,909 (2,890 to 3,815), 4.6x |
| dejima on PostgreSQL, 1,024 clients (a02f810, c9466d1) | 5,520 (5,274 to 5,710), 2.2x | 8,448 (7,808 to 8,625), 13x |

The goals are 4x and 20x on SQLite, and 2x and 10x on PostgreSQL. The last row alternated with its own baseline runs, of 2,686/s and 503/s.
The high rates come from batching, and cost latency: the second row has a p50 of 88 and 78 ms, against 12 and 3 ms for two-phase commit.

With 48 clients, one row reaches 87% of the rate of uniform keys, and Zipf keys 81%. A write over the PostgreSQL wire protocol
took 1.04x to 1.13x as long as over HTTP on CPython 3.11.

## One hot row

`dejima bench chain --keys one-row --origins 16` on 32 cores.

| Mechanism | Clients | Commit and Python | Commits/s | p99 |
|---|---|---|---|---|
| Locks alone | 128 | d5c2fff, 3.11 | 68 | 1,948 |
| Contention queue | 128 | d5c2fff, 3.11 | 646 | 220 |
| With pipelining | 128 | d5c2fff, 3.11 | 1,084 | 225 |
| With delegation | 128 | d5c2fff, 3.11 | 3,247 | 61 |
| With delegation | 1,024 | 6f6a05a, 3.14 | **8,038** (7,834 to 8,343) | 164 |

With a queue, the origins' commit counts differ by at most 6%. When a distant member rejects 5% or 90% of the writes, the queue with pipelining
settled 566 or 501 writes/s at d5c2fff.

## Faults

`python -m benchmarks.fault_matrix reports --rate 3000` on 32 cores at ddf7552. Each cell lists a kill, a pause and a silent partition, in ms.
"Others" are the writes that do not touch the failed node. None of them was refused, and no lock outlived a coordinator by 1 s.

| Failed node | p99 of others before | From 250 ms after | Slowest of the others | Slowest refusal | p99 of refusals after 1 s |
|---|---|---|---|---|---|
| Witness | 105, 50, 41 | 61, 70, 43 | 84, 108, 62 | None | None |
| Participant | 39, 31, 33 | 32, 27, 36 | 45, 75, 146 | 68, 695, 686 | 12, 9, 16 |
| Coordinator of a booking | 28, 37, 27 | 26, 36, 26 | 92, 152, 187 | 106, 712, 710 | 27, 53, 42 |
| Coordinator of a 68-member write | 33, 26, 26 | 28, 30, 32 | 116, 206, 180 | 138, 680, 722 | 28, 27, 29 |
| Queue host | 26, 39, 29 | 24, 29, 25 | 100, 163, 177 | 115, 715, 678 | 22, 23, 23 |

A killed peer served again within 1 s. The goals are stalls under 250 ms and refusals within 1 s. An interactive transaction that needs a silent member
keeps its locks for `unreachable_timeout_ms`, so conflicting writes wait that long; `gimlet` has none.

## Full size

200,000 vehicles and 40 million rides on 76 machines, at 3,000/s and commit 3aee05b. The databases fit in the page cache.

| Measure | Result | Goal |
|---|---|---|
| p99 against 1% of the data, median of three | 1.01x; hot 1.03x | 1.25x |
| 30 minutes | p99 86 and hot 154, with no timeout. Latency, memory and logs (34 MB) stayed flat. | Flat |
| Restart of the largest peers | 1.7 to 1.9 s | 5 s |
| Resident memory of a peer at peak, with its child processes | At most 247 MB | 256 MB |
| Idle, at 2% of the data (d19e9f3) | 61 to 71 MB; 54 to 62 MB on CPython 3.11 | 60 MB |
| First start | 151 s | |

## Many machines

`gimlet --regions N` on one-core machines at commit 2470020 on CPython 3.11, at 300 writes/s per region for 30 s. Load generators count as machines.

| Machines | Peers | Commits/s | Per machine | Standard p50, p99 | Hot p50, p99 |
|---|---|---|---|---|---|
| 15 | 73 | 301 | 20.1 | 32, 77 | 64, 135 |
| 100 | 511 | 2,097 | 21.0 | 46, 190 | 105, 412 |
| 1,000 | 4,964 | **20,326** | 20.3 | 39, 135 | 81, 293 |

The goal is 100,000/s under 100 ms. The cost of a write does not grow with the alliance, but five nodes on one slow core leave
the busiest machine 99% occupied. At equal p99, the rate per machine is below 84% of that on 15. The history checker found no violation
while 20 of the 1,000 machines lost power and returned.

At 965c93e on CPython 3.14, 15 machines did no better: at 20 writes/s per machine, six alliances had standard p99s of 86 to 161 ms, with up to 21% steal time.

## Reconfiguration

One run with SQLite members that share 500,000 rows, and one client that pauses 5 ms between writes, on 8 shared cores at a load average of 15 to 18:

| Change | Command | Slowest write |
|---|---|---|
| None | | 30 ms |
| Join | 38 s | 140 ms |
| Change a view | 4.4 s | 158 ms |
| `ADD COLUMN` | 1.8 s | 165 ms |
| `RENAME COLUMN` | 5.0 s | 3,319 ms |
| Evict | 1.2 s | 52 ms |

Every write committed, except those between the stop of the evicted member and the switch.

## The figures at 27c952b

Latencies are p50/p99. The dispatchers had 4 cores, and the load generator raised the share of bookings when writes were slow.

| Condition | Value |
|---|---|
| Machines | 76 virtual machines with shared cores, one per node: 4 cores for each app, dispatcher, the airport and the three largest fleets, and 2 for the rest. One of 8 cores sent the load. |
| Round trip | 5 ms between nodes, and about 2 ms to the clients. Network tunnels used over half a core of a busy machine. |
| Software | conda-forge's CPython 3.14, and PostgreSQL 15 on each member's own machine, as `dejima cluster up` configures it |
| Settings | fsync, TLS and a mirror directory on the same disk. Defaults, except `delegate` on the airport's rows. |
| Runs | 8 s after a warm-up of 4 s, with a verified final state unless noted. Up to four other alliances were idle on the same machines. |
| Noise | The p99 of identical runs differs by 2x or more, and processors differ between machines. |

### The `production` profile

`--profile production --scale 0.04 --rides-per-vehicle 50`: 8,000 vehicles and 400,000 rides.

| Writes/s | Commit | Committed/s | Standard | Hot |
|---|---|---|---|---|
| **700** | 27c952b | All | 67/134, **66/136**, 74/183 | 97/162, **89/180**, 110/220 |
| 1,000 | 27c952b | All, all, 747 | 76/208, 88/281, 178/infinite | 113/217, 164/346, 4,612/infinite |

The goal is 3,000/s with both p99s under 100 ms, and it is missed. The first limit is the claim of the vehicle that has waited longest.
Such claims in one zone commit one after another, at about 10 a second, which the busiest zone exceeds at about 1,000 writes/s. The next limit is
the one core of each dispatcher and of the largest fleet.

The workload of `benchmarks.dispatcher` sends only bookings to one dispatcher. One run of 5 s each at 37164aa, against a goal of 3,000/s:

| Claim | Clients | Bookings/s with 60 fleets | With 2 fleets |
|---|---|---|---|
| `SKIP LOCKED` | 256 | 777 | 570, and 8% are refused |
| Longest wait | 48 | 109 | 137 |

### The `minimal` profile

3,000 writes/s at `--scale 0.01`. The runs of the two commits alternated. befe0ab is the previous release, with `--http-workers 2`.

| Database | Commit | Committed/s | Standard | Hot |
|---|---|---|---|---|
| SQLite | 27c952b | All | 74/149, 73/153, 64/130 | 143/224, 136/217, 124/183 |
| SQLite | befe0ab | All | 50/96, 48/87, 40/78 | 101/155, 94/143, 79/118 |
| PostgreSQL | 27c952b | All | 122/398, 117/373, 120/393 | 268/445, 248/621, 267/546 |
| PostgreSQL | befe0ab | All | 84/165, 97/165, 91/149 | 147/241, 168/247, 150/220 |

The load's machine had 5 to 18% steal time in the PostgreSQL runs.

On this profile, the standard p99 is 1.7x that of the previous release on SQLite, and 2.4x on PostgreSQL. On SQLite, syncing the database file before the
acknowledgement accounts for 14 ms of the p50 and 23 ms of the p99. The dispatchers also need more CPU time, for asynchronous database jobs and a third more frames.

A booking takes seven one-way hops between nodes, the client's round trip and three syncs, so the floor at these round trips is about 22 ms
(`python -m benchmarks.floor`).

### Slow members

`minimal` on SQLite at 3,000/s. Each fault lasted 6 s. A cell has the latency before it, then from 1 s into it. "Other" writes neither need the slow
member nor read a tariff that is being changed. The goal is a p50 within 1.25x, a p99 within 1.5x and no refusal. No other member's local write was refused.

| Fault | Other standard writes | Other hot writes | p50 of the member's own writes |
|---|---|---|---|
| A fleet's round trip +50 ms ¹ | 82/173, 82/168 | 151/227, 155/245 | 332 |
| +200 ms ² | 65/122, 70/144 | 113/162, 134/197 | 1,050 |
| +500 ms ² (missed) | 79/142, 80/819 | 149/209, 166/infinite (5%) | 2,217; 16% infinite |
| 3% packet loss ¹ | 84/162, 82/191 | 151/214, 150/298 | 80 |
| Its disk does 25 operations/s ¹ | 86/158, 83/190 | 157/219, 157/274 | 86% infinite |
| A 100 ms trigger ¹ | 71/133, 78/153 | 133/201, 149/212 | 285; 10% infinite |
| An app's round trip +200 ms ² (missed) | 79/158, 90/infinite (5%) | All need the app | 55% infinite |

¹ The median of three runs at 5f1013c, with that fleet on PostgreSQL. A machine was lost afterwards, so the writes were verified but the copies were not compared.
² One run at 080240d, with `--scale 0.1 --rides-per-vehicle 10`.

### Overload and outages

`minimal` on SQLite at 3,000/s with `--retry`, one run each.

| Event | Commit | During it | Standard p99 before, and from 5 s after |
|---|---|---|---|
| 9,000/s for 10 s | c0394ec | About 7,300/s commit. The load generator lagged by up to 0.5 s. | 169, 198 |
| The airport pauses for 30 s | 080240d | Standard writes take 177/357, and none is refused | 199, 191 |
| A dispatcher pauses for 30 s | 068f4cf | 3% of the writes that avoid it fail | 92, infinite. The goal of 1.5x is missed. |
| The primary of a dispatcher with two standbys pauses (not verified) | 068f4cf | No write fails. The slowest takes 2.6 s with its retries. | 164, 133 |

## What the fixes of b4dd146 cost

They replaced several shortcuts with checks. These are the medians of three alternating runs of 12 s on one machine of 32 cores,
with `dejima bench gimlet --scale 0.01 --rides-per-vehicle 20 --duration 12 --warmup 4`, for writes outside the hot rows:

| Profile | Shared writes/s | p50 and p99 at 683fc72 | p50 and p99 at 9171a9e |
|---|---|---|---|
| `minimal` | 2,000 | 24 ms, 48 ms | 24 ms, 43 ms |
| `production` | 500 | 24 ms, 46 ms | 31 ms, 80 ms |

In such runs of 3154161, `python -m benchmarks.sql_port pgbench --seconds 2` fell from 26,500 to 23,400 transactions per second for
`select-only`, and from 587 to 527 for `tpcb-like`.

## History checks

The history checker found no violation in these runs of the whole `gimlet` alliance:

| Commit | Machines | Writes/s | Faults | Commits checked |
|---|---|---|---|---|
| 734316e | 1 | 3,000 | 67 random ones | 522,176 |
| 8f079e3 | 10 | 3,000 | 222 random ones | 731,481 |
| 10fc982 | 10 | 3,000 | Power loss at single machines and at all, two-way and one-way partitions, clock jumps of +1 hour and -90 s, a full disk, a replaced machine | 865,718 |
| c46e395 | 76 | 1,000 | Power loss at single nodes and at all machines, two-way and one-way partitions, a replaced machine | 584,594 |

On single machines with 25% to 45% steal time, three runs of 8f079e3 reached no verdict: the load did not recover within 60 s of a fault.

## Before the compiled plans

Unless stated, these ran on the 76 machines of [the first time table](time-table-b4dd146.md).

| Condition | Value |
|---|---|
| Data | `--scale 0.1 --rides-per-vehicle 20`: 20,000 vehicles and 400,000 rides |
| Runs | 8 s after a warm-up of 4 to 8 s, with a verified final state. Up to eight other alliances were idle on the same machines. |

### The `minimal` profile

3,000 writes/s, as medians of five alternating runs. befe0ab is the previous release, with its own load generator, `--scale 0.01` and `--http-workers 2`.

| Database | Class | 21a015c | befe0ab | Skeleton | p99 against the skeleton |
|---|---|---|---|---|---|
| SQLite | Standard | 55/93 | 34/54 | 26/41 | 2.3x |
| | Hot | 103/156 | 59/83 | 51/69 | 2.3x |
| | Hot without `delegate`, three runs | 239/801 | | | 12x |
| PostgreSQL | Standard | 65/114 | 55/106 | 31/48 | 2.4x |
| | Hot | 114/171 | 106/157 | 56/77 | 2.2x |

The goals are 1.15x, and 2x without `delegate`. All are missed, and this profile is slower than in the previous release. On SQLite, syncing the database
file before the acknowledgement accounts for 9 ms of the p50 and 15 ms of the p99. The dispatchers also need about a quarter more CPU time.

A booking takes seven one-way hops between nodes, the client's round trip and three syncs, so the floor at these round trips is about 22 ms
(`python -m benchmarks.floor`).

`minimal` at 3,000/s on SQLite, with the slow fleet on PostgreSQL, as medians of three runs. A cell has the latency before the fault, then from 1 s into it.
"Other" writes neither need the slow member nor read a tariff that is being changed. The goal is a p50 within 1.25x and a p99 within 1.5x. None of them was
refused, and no other member's local write. The load generator opened 16 connections at a time instead of 2.

| Fault | Commit | Other standard writes | Other hot writes | p50 of the member's own writes |
|---|---|---|---|---|
| A fleet's round trip +50 ms | Not kept | 63/117, 61/111 | 107/159, 102/158 | 321 |
| +200 ms | Not kept | 60/115, 60/107 | 101/154, 102/149 | 949 |
| +500 ms (missed) | Not kept | 57/99, 64/178 | 97/139, 108/230 | 2,323; 9% refused |
| An app's round trip +200 ms | Not kept | 59/100, 70/139 | All need the app | 988 |
| 3% packet loss at the fleet | 7290e29 | 57/117, 56/107 | 106/164, 101/163 | |
| Its disk does 25 operations/s | 7290e29 | 56/104, 58/109 | 100/150, 105/160 | |
| A 100 ms trigger | 7290e29 | 56/112, 61/121 | 105/173, 108/178 | |

In a healthy alliance, standard writes take 52/90 and hot ones 90/137. With the detection of slow members disabled, they took 50/86 and 89/125.

`minimal` with `--retry`, three runs each. The goal is a p99 within 1.5x of normal from 5 s after the event.

| Event at 3,000/s on SQLite | Writes | p99 before | p99 from 5 s after |
|---|---|---|---|
| The airport pauses for 30 s | Standard | 92, 95, 116 | 98, 97, 100 |
| | Hot | 139, 142, 163 | 145, 142, 137 |
| A dispatcher pauses for 30 s | Those that avoid it | 91, 93, 109 | 84, 130, 118 |
| | Those that need it | 132, 130, 136 | 121, 194, 262. In the last two, 0.9% still failed. |

### One machine

| Measure, on 32 shared cores | Result | Goal |
|---|---|---|
| `chain` on PostgreSQL, highest rate with p99 under 100 ms, uniform keys | 5,000/s: 1.8x two-phase commit on the same server, and 1.0x that on five servers | 4x |
| The same on one row | 3,000/s: 5.8x | 30x |
| `minimal` on SQLite, both p99s under 100 ms | 3,000/s, but not 4,500/s | The skeleton's, which is nearer to 4,500/s |

[The journal](chain-rates.md) has each run. See also [large transactions](../docs/large-transactions.md#measurements).

### SQL port

`python -m benchmarks.sql_port pgbench [--no-managed]` on one 8-core VM that also runs the server, pgbench, a SQLite partner and the
witnesses: 8 clients, prepared statements, two workers, loopback without TLS, PostgreSQL 15, PgBouncer 1.18, CPython 3.14. Ratios are to the
direct connection, as the median and range of three alternating runs of 5 s.

| Script | Direct, per second | PgBouncer | SQL port | Target |
|---|---|---|---|---|
| Select-only | 54,714 | 0.39 | 0.41 (0.40-0.41); 0.49 with `--workers 4` | 0.45 |
| TPC-B, unmanaged tables | 3,928 | 0.70 | 0.55 (0.53-0.63) | 0.6 |
| TPC-B, managed tables | 4,090 | 0.74 | 0.13 (0.10-0.13) | 0.3 |
| An ORM's transaction on a shared row | 5,825 | 0.68 | 0.08 (0.08-0.10) | |

A managed commit is a trial, a log sync and a replay in sequence, during which TPC-B holds one of its eight branch rows.
