# Claims in all workers, and validation by key

[multi-core-layouts.md](multi-core-layouts.md) found two limits of a dispatcher before its main thread: one worker ran all claims, and the
validation of a trial got slower as the backlog grew.

## Stripes

A trial is rolled back before its locks are granted, so another process cannot see its claim in that interval. Each worker therefore
prefers the rows whose key hashes to its stripe. The prototype, 3647e1bb, gained 1.44x against stubs. **That rate was not measured again.**

| Question | Options | Choice |
|---|---|---|
| Keys of any type | A hash function per type; `ctid`; the hash of the key's text | The text. The peer treats `ctid` as a hidden read. |
| An empty stripe | A second statement, as in the prototype; `ORDER BY` the mismatch, which scans the whole range; `UNION ALL` under one `LIMIT` | The union. Its second branch runs only if the first has too few rows, so the last free row takes no further round trip. |
| An idle worker's rows stay at the head of the index | Rotating the jobs over the workers, as in the prototype; rotating the stripes by the machine's clock | The clock, because a worker that receives its own attempts has no router. |
| Two owners of a stripe at a rotation | Accepting the collisions; twice as many stripes as workers | The latter. A stripe is unused for one period between its owners. |
| `SKIP LOCKED` with `ORDER BY` | | No stripes, because it promises the first free row. One worker runs those. |

Claims with `ORDER BY` and no `SKIP LOCKED` already went to the least busy worker. The guess that they needed routing was wrong: the
protocol runs one trial per range at a time, and the worker needs no state for that.

The median time of one claim's trial in us, on a busy machine, in two alternating runs of 300:

| Free rows in the zone | One worker | Eight stripes |
|---|---|---|
| 19,999 | 610, 682 | 698, 672 |
| 160 | 677, 526 | 687, 664 |
| 2, so that most stripes are empty | 668, 720 | 677, 680 |

## The index of the commit history

The prototype, 3ea74592, dropped its index at every commit with a span, which is each booking of an ordered dispatcher. Now a span with
leading values counts as one key for its range. The index only rules a conflict out. After a hit, the exact scan still decides, so there is one definition of a conflict.

CPU time in us for lock sets of 16 or 20 keys without a conflict, before and after:

| | Adding a commit | Validating behind 1 commit | 10 | 100 | 1,000 |
|---|---|---|---|---|---|
| Plain keys | 3.5, 6.8 | 4.2, about 2.5 | 21, 2.5 | 255, 2.5 | 2,294, 2.5 |
| An ordered claim | 6.2, 16.7 | 11, about 7 | 77, 6.9 | 1,011, 7.0 | 10,781, 7.0 |

A commit is not indexed while no trial or session runs. Its gain for the rate of a whole dispatcher was not measured.
