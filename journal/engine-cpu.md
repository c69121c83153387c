# CPU time of trials and applies on SQLite

## Problem

`python -m benchmarks.engine gimlet` runs the gimlet mix through 73 real databases in one process, with no protocol and no
batching. A shared write, with its share of reads and local writes, takes 6.1 trials and 6.1 applies. They cost about
1,000 µs, which is three of eight cores at 3,000 writes/s.

All figures are thread CPU time on a shared AMD EPYC virtual machine with a load average of 15 to 35. Consecutive runs of
one version differed by 15%, so versions were compared as processes that take turns every 192 writes. That leaves about
5% of noise. Only figures within one table or sentence are comparable.

## Floor

`python -m benchmarks.sqlite_floor` runs the bare statements for one row, in µs.

| | Trial, 1 database | Apply | Trial, 73 databases | Apply |
|---|---:|---:|---:|---:|
| 4 KiB pages | 7.9 | 16.5 | 24.2 | 45.1 |
| 1 KiB pages | 8.5 | 15.2 | 23.5 | 34.6 |
| 1 KiB pages, read transaction held open | 5.6 | 15.5 | 20.3 | 33.1 |

The first guess, that interpreter work dominates, was wrong. A loop over one row took 15 µs per trial before any change,
and the gimlet mix 103 µs. Much of the difference is cache misses, which also triple the cost of the bare SQL.

## Changes

One run, in µs. Each row adds to the one above.

| Change | Commit | Trial | Apply | Per write |
|---|---|---:|---:|---:|
| Start | 84fb21f | 102.9 | 60.2 | 1,052 |
| Generated projections; integer and text expressions in Python; no rollback for copied columns of a join | 80aeac1 | 88.2 | 59.6 | 957 |
| Generated row locks; positional parameters; reject rules refuted in Python | 0100e0f | 82.7 | 60.8 | 932 |
| No schema check after the peer's own commits; lazy savepoints; 1 KiB pages; a log of 8,000 pages | e18bc35 | 77.5 | 66.3 | 933 |
| Idempotency results travel in the feed row and are indexed once a second | c0dcb0b | 79.5 | 62.7 | 925 |

Single changes:

| Change | Before | After |
|---|---:|---:|
| 1 KiB pages, per apply | 76.6 | 62.7 |
| Log of 1,000 pages instead of 8,000, per apply ([sqlite-checkpoints.md](sqlite-checkpoints.md)) | 62.7 | 56.1 |
| Literals lifted by statement shape, per statement with inlined literals | 15.2 | 5.0 |
| Adjacent updates of one row merged in replay, per operation | 2.0 | 0.3 |
| Runs of similar operations replayed with `executemany`, per applied row of 100,000 | 2.8 | 1.8 |
| Shared tables defined on first use, so that a transaction opens no TEMP database | within noise | |

Start against 0b4b0c3:

| Workload | Trial | Apply | Per write |
|---|---|---|---|
| gimlet | 87.6 to 64.8 | 49.9 to 45.2 | 888 to 720 |
| chain | 50.9 to 40.4 | 39.7 to 33.9 | 464 to 384 |
| chain, 16 steps per trial, per step | 30.4 to 20.0 | 15.8 to 15.1 | 238 to 183 |
| One row in a loop, 1 step | 15.0 to 11.8 | | |
| One row in a loop, 32 steps, per step | 9.1 to 5.2 | | |

At a load average of 35, shortly before the last two changes, the gimlet gain was only 1,174 to 1,062. Half of what
remains is inside apsw calls: of 859 µs per write, BEGIN, ROLLBACK and COMMIT took 197 and the other statements 231. The
largest remaining gain is therefore fewer calls, by batching trials and applies in the protocol.

## Not kept

| Option | Result |
|---|---|
| Hold a read transaction between calls | 5 µs per pair of calls. It would block other connections' checkpoints. |
| A statement cache of 200 instead of 512. apsw scans it linearly. | 7% faster in one run and 3% slower in the next |
| Huge pages for the heap | 7% in one run, close to the noise |
| Debian's Python instead of a build without profile-guided optimization | 2 to 6% on batched chain writes |
| Keep a trial open and commit it if it is applied next | Not built. It would hold the write lock while idle, and busy peers always interleave trials. |

## Inside real peers

On CPython 3.14 at 0013a6f, with 11 peers at 700 writes/s, trials took 11 to 22% of a peer's CPU time and applies 6%. A trial
had 1.3 steps and took 170 to 380 µs. In `chain`, a step took 19 µs at the hub. Its `UPDATE` alone takes 1.5 µs in a loop. The rest was
1,070 bytecodes in 24 calls, none of which exceeded a fifth of the total. Trimming single functions could not gain much.

## Column copies

Most putbacks of an update are `UPDATE t SET a = new.a WHERE id = old.id`. Without a trigger or a constraint on the assigned
columns, the new row image follows from the old one. Such a step now needs one `SELECT`, and none if an earlier step changed
the same row. It dirties no page, so the rollback no longer evicts the pages that the apply needs. Any step that this
code cannot accept runs as SQL, so refusals still have one implementation. Column copies are 61% of the gimlet steps.

Versions took turns on one core, 61 times each. The figures are median ratios of CPU time in `python -m benchmarks.engine`.
The noise is about 2% for the chains and 4% for gimlet.

| Change | Part | `chain --batch-size 100` | `chain-one-row --batch-size 100` | `gimlet --cold` |
|---|---|---:|---:|---:|
| Column copies (84f124c) | Trial | 0.66 | 0.46 | 0.93 |
| | Apply | 0.82 | 0.93 | 0.99 |

Column copies alone in `dejima bench chain --keys KEYS --clients 512 --duration 10 --warmup 3`, on 8 cores with CPython 3.14.
These are the commits per second of three alternating, verified runs.

| Keys | 48176df | 84f124c |
|---|---|---|
| `uniform` | 6,330, 5,711, 6,135 | 6,314, 6,444, 6,932 |
| `one-row` | 4,034, 4,521, 5,127 | 5,374, 5,388, 6,151 |

Two further changes were timed in a loop, in three alternating runs, in µs:

| Change | Before | After |
|---|---|---|
| A relay evaluates delegated writes as column copies, per trial of 6 steps | 324, 300, 267 | 99, 94, 57 |
| An apply replays its commits as one list, per apply of 40 commits. With 12 there is no gain. | 181, 165, 150 | 148, 118, 77 |

| Not kept | Result |
|---|---|
| A page cache of 16 MB instead of 2 MB | 10% slower on `chain`. 0.5 MB made no difference. |
| `temp_store = MEMORY` | `RETURNING` fell from 18 to 2.4 µs in a bare loop, but did not change in the engine. |
| A shortcut for equal views in the general delta code | No measurable gain |
| The reader of the change feed splits a batch, not its writer (fc7d52d) | 1 µs per write and peer: 7% of an apply on `chain`, 24% on one row. Reverted, because an earlier release with the same format version could not read the feed. |
| No expiry of idempotency results, as an upper bound for a cheaper one | At most 2% of the engine's time |
| No `BEGIN IMMEDIATE` for a trial of column copies | Not built. While another connection holds the write lock, the peer would block in the apply instead of refusing. |
| A Bloom filter of idempotency keys | Not built. A lookup is 1.5 to 3% of an origin's CPU time, and a day of keys would saturate a small filter. |

## After the memory budget and the lanes

`benchmarks.engine gimlet` took 1,080 µs per write against 855 at befe0ab. Time in SQLite and in the kernel was unchanged. A count of bytecodes found
one large item, the budget's loop over each captured value (8%), which now measures the encoded operation instead. No other function exceeds 4%, apart from generated code.

Three alternating runs on a slower machine then gave 1,321, 1,239 and 1,449 µs against 1,172, 965 and 1,300, so it remains 11 to 28% slower.
Database jobs are 14% of a dispatcher's profile, which bounds the gain of closing that gap at about 2%.
