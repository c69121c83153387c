# HTTP workers and the cost of a write at its origin

## Problem

On 8 cores, `chain` reached 2.8x of two-phase commit on uniform keys (7,095 against 2,524 commits/s) and 12x on one row (5,404 against 442),
at 8d73672. On uniform keys each origin used 88% of a core and a relay 52%. On one row they used 64% and 20%: a turn's batch runs at
five peers in sequence, and that path was the limit.

All figures come from verified runs on conda-forge's CPython 3.14. Node links use TLS. The client ports are on loopback and so use plain HTTP.
Tuning runs lasted 3 s, and repeated runs differed by up to 25%.

## Design

A worker process owns the HTTP connections, reads the SQLite file itself, and sends each event-loop pass's writes to the peer as one batch.
The alternatives were only compared on paper. Threads share the interpreter lock. A reverse proxy removes TLS but no parsing or reads.
Several protocol processes would need a shared lock table and order.

A worker must stop reading as soon as its peer is fenced or migrates, and a message could arrive too late. So the peer increments an integer in
shared memory, which the worker compares before and after each query. On a mismatch it relays the request, and only the peer ever answers `not_ready`.

## Defects of the first version (708ccbb)

- It used `os.memfd_create`, which conda-forge's build lacks, so the peer did not start.
- `expected_row_count = 2**64` passed validation, failed in the channel's encoder, and stopped the worker with all its connections.
- While the peer was paused, the requests of disconnected clients accumulated in the worker without a limit.
- One SIGKILL of a worker during its start stopped the peer.
- The peer flushed a poll's responses before it revoked its readiness, so a status could show `fenced` just before a last read.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| One worker per origin (c26f839, one run each) | Uniform, 512 clients, commits/s | 9,038 | 11,526 |
| | One row, 1,024 clients | 13,792 | 13,891 |
| Halve a coalesced attempt after a lock conflict, and allow 60 steps | Uniform, 768 clients | 8,987, 6,981, 7,731 | 7,829, 8,759, 10,004 |
| | Its committed attempts | 5,702, 4,091, 4,585 | 1,761, 1,805, 2,135 |
| Queue a hot write without a trial | One row, CPU seconds of an origin | 2.33, 2.26, 2.41 | 1.74, 1.69, 1.73 |
| | Its commits/s | 7,168, 6,571, 7,870 | 7,425, 7,392, 7,168 |
| Those two together | Zipf, 48 clients | 1,884, 1,989, 2,141 | 2,707, 2,453, 2,609 |
| Keep a write to a locked row out of a coalesced attempt (one run each, busy machine) | Uniform, aborted attempts | 755 | 75 |
| Stop glibc from trimming the heap (busy machine) | One row, origin's us per commit | 105, 88, 92 | 90, 104, 81 |

The second to fourth were prototypes on 90c57b7, in alternating runs. Column copies ([engine-cpu.md](engine-cpu.md)) shortened the one-row path at the same time.

**Zipf keys were slower than one row.** One locked or hot key made all writes of a coalesced attempt run alone, and each write that moved to a
contention queue marked its whole statement template as not coalescible. Uniform keys suffer too: with 512 open writes on 100,000 rows, about
one in seven attempts of 32 steps meets a lock.

**`RETURNING` called `brk` twice per statement** while mimalloc held Python's objects and left the top of glibc's heap free. The Python profile blamed the SQL;
`perf` showed 14% of the origin in `brk` and page faults.

## Reads of PostgreSQL members, and the default

A worker used to relay the queries of a PostgreSQL member, which saved its peer almost nothing. It now has its own connections. CPU time in
microseconds per request, from four connections in lockstep, without TLS, on CPython 3.11; one run each on a busy machine:

| | Read: peer | Read: worker | Shared write: peer | Shared write: worker |
|---|---|---|---|---|
| No worker | 75 | | 1,288 | |
| The worker relays queries | 62 | 50 | 1,209 | 163 |
| The worker runs them | 0 | 84 | 1,246 | 179 |

A worker raises the total, so it is the default only for a peer that has a second core to itself. Starting one when the peer gets busy was
considered: it would suit 73 peers on 32 cores, but every open connection would have to move. In a profile of these reads, the two socket
writes were again the largest items, and no Python function stood out.

## What did not help

- **Tuning the HTTP code.** Parser callbacks, routing and JSON are about 6% of a `gimlet` app's CPU time, and the generator 6% of the whole machine's.
  The largest item in a worker and in the generator is the socket write, at 29% of each. They were left unchanged.
- **Turns of 512 writes.** With 16 origins, 7,917 against 7,851/s. With two origins and twice the clients, 12,365 against 13,891/s.
- **Delegation with two origins.** 8,067/s: the host's turns do not overlap each other.

## The load generator

Its pool grew only when no connection was idle. With spare connections, `gimlet` at 1,000/s on 8 cores had standard p99s of 53, 116 and 79 ms, against
68, infinite and 104 ms. The infinite one had heavy steal time, so this shows no certain gain. They stay because a wait for a handshake measures the generator.

A connect timeout that fired just after the connection opened left a closed transport in the pool, because uvloop then calls no `connection_lost`. Under
overload its request never ended, and verification failed.

## Tuning the baseline

Single runs of `python -m benchmarks.two_phase_commit`, in commits/s. Five servers had not been tried before. With them and a decision log
without a thread, the one-row baseline is over a third faster.

| Keys | Options | Commits/s |
|---|---|---|
| Uniform | 48 clients in 3 processes | 2,524, 2,320 |
| | 32 in 2 | 2,724, 2,519 |
| | 32 in 2, five servers | 2,528 |
| | 64 in 2 | 2,243 |
| | 48 in 3, `--inline-log`, with steal time | 1,771 |
| One row | 2 clients | 442, 372, 452 |
| | 2 clients, `--inline-log`, with steal time | 375 |
| | 3 clients, five servers | 546 |
| | 2 clients, five servers, `--inline-log` | 593, 623 |

## Result: 6f6a05a

`C` is `dejima bench chain --warmup 1.5 --duration 5 --processes 1`, and `P` is `python -m benchmarks.two_phase_commit --warmup 1.5 --duration 5`.
Three alternating runs under `taskset -c 0-7`, all verified and without a refusal. Latencies are the medians of the runs, in ms.

| Command | Commits/s | Median | Against `P` | p50, p99 |
|---|---|---|---|---|
| `P --clients 32 --processes 2` | 2,625, 2,519, 2,340 | 2,519 | | 12, 22 |
| `C --clients 1024 --http-workers 1` | 11,289, 11,362, 10,113 | 11,289 | 4.5x | 88, 146 |
| `C --clients 1024` | 8,539, 9,570, 8,355 | 8,539 | 3.4x | 119, 190 |
| `C` (48 clients) | 3,175, 3,511, 3,347 | 3,347 | 1.3x | 14, 23 |
| `C --keys zipf` | 2,704, 2,863, 2,470 | 2,704 | | 16, 35 |
| `P --keys one-row --clients 2 --servers 5 --inline-log` | 679, 631, 631 | 631 | | 3, 4 |
| `C --keys one-row --clients 1024 --http-workers 1` | 14,996, 13,056, 12,654 | 13,056 | 20.7x | 78, 105 |
| `C --keys one-row --clients 1024` | 13,705, 11,066, 11,806 | 11,806 | 18.7x | 87, 119 |
| `C --keys one-row` | 3,815, 2,890, 2,909 | 2,909 | 4.6x | 16, 23 |
| `C --keys one-row --clients 1024 --origins 16 --delegation`, 32 cores | 7,834, 8,343, 8,038 | 8,038 | | 126, 164 |

With 48 clients, one row has 87% of the uniform rate. The commit counts of the 16 origins differ by under 2%. The goals of 4x and 20x need a worker and the
large batches of 1,024 clients. At the baseline's latency an attempt carries about four writes, and its fixed cost dominates.
