# Digests that the database computes

## Problem

At 40 million rides, the dispatchers were ready 6 to 12 minutes after their databases were loaded, and a comparison of all
copies took 4 minutes. `dispatcher_1` has 10.9 million rides, which its 46 large views show as 35 million rows. It scanned the table once
per view, and hashed each row in Python on one core. It also answered status requests meanwhile, so `cluster up` saw no loading
peer and exited 1.

## The limit

PostgreSQL 15, one process, on a machine that other work kept busy. Microseconds per row are from a table of a million rides.

| Work | Cost |
|---|---|
| A bare scan of `ride` (1.7 GB, cached) with a filter | 1.3 s |
| The same, joined with `vehicle` | 4.2 s |
| `sha256` or `md5` of 8 bytes | 0.8 and 0.9 us |
| 8 integers as text; as `record_send` | 0.5; 0.6 us |
| `jsonb`, a timestamp or an escaped text as text | 0.2 to 0.3 us each |

The views have three shapes, so reading takes about 10 s of CPU time, or 1.2 s on 8 cores. One scan per view would take about 170 s.
No built-in function hashes a row for less than about 1.6 us, which makes 56 s, or **8 s on 8 cores** with the reading.

## Options

| Hash of a row of 12 columns | us per row | |
|---|---|---|
| `hash_record_extended` | Not measured | Unsound for this purpose: the hash of a `numeric` ignores its sign, and that of a `bigint` folds it to 32 bits. |
| `hashtextextended` of the values' text | 1.6 | Python has no fast equivalent, so mixed groups would need a second scheme, and members a negotiation. |
| The same over `record_send` | 1.9 | I expected the binary form to be much cheaper than text. Each value still costs an allocation and a call. |
| `md5` of the text | 2.6 | Unavailable in FIPS mode |
| **`sha256` of the text** | 2.8 | Chosen: one scheme for all databases |

The text is a JSON array, because `msgspec` produces that in one call for a SQLite member. Only floats, timestamps and JSON values need Python
work per value there. A single integer key is hashed with three arithmetic operations instead of a second SHA-256.

SQL cannot check everything that `canonicalize_value` does. Each type therefore has a conservative test of validity, and a view with a row
that fails it is read in Python, which gives the same digests and the same error message.

**One scan for sibling views.** Grouping by the views' conditions would evaluate 60 comparisons per row twice. The query instead groups by
the columns that the conditions read, and tests the conditions once per group. That is exact only for equalities, so other views get their own scan.

**The planner.** It expects as many groups as the key has values, although the residue has only 1,024. For the narrowest view it then chose
a serial plan, which took 36 s against 5 s. Disabling sorts did not help. A subquery that cannot be flattened hides the statistics.

**One snapshot for many groups.** Sharing a scan needs one snapshot, so a verification now covers up to 64 groups of its initiator.
Caching digests by position would have worked only while nothing commits.

**The hourly comparison does the opposite.** A peer cannot lower the priority of a database process, and a snapshot of 90 s triples the
p99 of a hot row. So each member scans for one group at a time, without parallel workers, and then pauses as long. That costs more CPU time
in total, but never more than one core.

**Stored checksums.** Only `GroupRecord.checksum` survives an upgrade. It matters only for a member that has not yet seen its group's first start.
That member finds it different, and goes through a switch, which compares the copies with the new digests.

## Results

Full-size databases, with 8 parallel workers, in single runs on the busy machine:

| Member | View rows | Seconds | CPU seconds of PostgreSQL |
|---|---|---|---|
| `dispatcher_1` | 35 million | 25 | 188 |
| `fleet_1` | 11 million | 10 | 79 |
| `app_1` | 10 million | 8 | 63 |

That is three times the limit. The scanning process used under 1 s.

A whole `production` alliance of 9 peers at `--scale 0.1` had 27 million view rows on one server, and 16 cores. `cluster up` took 57 s, of which about 40 were
loading. `dejima verify` took 21 s, and `bench report` 32 s. Seven loads of 12 s at 300/s followed the start, while the peers' own comparisons ran:

| Scans running, by samples of `pg_stat_activity` | Standard p99, ms | Hot p99, ms |
|---|---|---|
| In most seconds | 54, 55 | 55, 43 |
| In a third of the seconds | 45, 617 | 59, 1,121 |
| In at most one second | 36, 44, 46 | 37, 59, 56 |

The medians of the first and the last row differ by a factor of 1.24 for standard writes. The outlier is one stall of 3.7 s in which no scan was seen, and which
delayed the local writes of all members too. I suspect the shared disk. No run measured this at peak load or at full size.

PostgreSQL assigns workers when a query starts, so a second scan would stay on one core to its end. An idle member therefore runs its scans in turn.

## The comparison beside a load

`production` with 15 members and 8 million rides, at 300/s on 12 cores of a busy machine, of which `app_1` had 2. A group between an app and a dispatcher is then about as large as at full size, and a scan takes 0.5 to 10 s.
A patched monitor compared without end, and a file switched it on and off. Each cell is one interval of 10 to 18 s, as the p50/p99 of standard writes in ms.

| Scans | During | In the interval before |
|---|---|---|
| As released: 2 to 6 at once in the whole alliance | 45/203, 23/78, 14/46, 22/104, 14/83, 36/148, 40/162 | 20/49, 19/42, 14/29, 15/48, 16/45, 28/67, 16/38 |
| Their backends at nice 10 | 26/94, 35/149 | 18/48, 25/65 |
| Their backends under `SCHED_IDLE` | 29/125, 42/115, 24/74 | 15/44, 14/31, 17/67 |

That is 1.6 to 4.3 times the p99, against a goal of 1.25. The writes of `app_1`, whose server is its own, were no slower than the others.

- I suspected the barrier. In 127 holds, commits waited for a median of 1 ms until it was reached and 1 ms for the snapshot, and for at most 13 and 8 ms.
- The scans read and wrote nothing on disk.
- I then expected a lower priority to hide them, and it did not. In a load on saturated cores, every phase took about twice as long beside scans, even that of the witnesses. So I suspect that these virtual cores share physical ones. On separate machines, only the scanning members would be slower.
- The first second of a comparison had the slowest writes, 240 to 360 ms. All peers then start their scanners, whose imports ran at the normal priority. They no longer do. That was not measured by itself.
- A pause of nine times a scan's duration, for a member with 50 commits/s or more, would spread the work over the hour. With all cores shared, three alternating intervals of 25 to 40 s had p99s of 71, 32 and 131 ms without it, and 34, 51 and 149 with it.
  Without any scan they were 26 ms at the start and 183 at the end, so the machine's noise decided. It was not kept: it would also delay the discovery of differing copies fivefold.

`benchmarks.background_comparison --scale 0.05 --rate 200`, with the unpatched monitor on saturated cores, gave 189 ms before and 358 during, in one verified run.

What stands in the way is that a scan takes one core for seconds, at a member whose peak leaves it 1.5. It still needs a measurement on separate machines.

## What remains

- A SQLite member still hashes each view in Python, on one core.
- The hashing is the cost now, not the reading. Each row passes through about 60 function calls in PostgreSQL's expression interpreter.
