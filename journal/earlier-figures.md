# Figures before the production profile

The manual had these figures at befe0ab. All use the `minimal` profile.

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
