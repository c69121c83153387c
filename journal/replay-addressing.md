# How a replay finds its rows

## Problem

A decided commit cannot be refused, so its replay must not depend on the planner. The apply connection used generic plans, and two
inputs broke them. With 1,095 partitions of 8 indexes, one update needed more locks than the server has, forever. With a key
(rider, campaign) and a skewed index on campaign, 3,900 rows took 5 s, because the plan used that index.

## Options

| Option | Result |
|---|---|
| Log the row's `ctid` and partition | Not built. Neither survives a predecessor's apply, `VACUUM FULL` or a restore, so a second path would remain, and the log's format would change. |
| `INSERT ... ON CONFLICT DO UPDATE`, which uses no planner | Not built. It covers neither deletions nor key updates. |
| Custom plans for the whole connection | Not built. Every apply would pay for planning, and a cast from JSON to a time is not folded, so it would not prune. |
| Retry with constants after "out of shared memory" | Not built. It exhausts the lock table for other sessions first. |
| **Order by the identity's index** | Chosen. A closed range with `ORDER BY ... LIMIT 1` leaves one index that needs no sort. Operators, collations and directions come from that index. |
| **Partition keys as constants** | Chosen. A server function runs the statement with a list of its rows' keys, 256 rows at a time. |

The statement for one or two rows with a key of one column is as before, and the main job has no other keys.

## Cost

Microseconds per apply on PostgreSQL 15, without fsync, on tables of 48,000 rows. Three alternating runs on a shared machine. The
first two tables show the 20th percentile of 1,500 applies; 4,000 rows and partitions show medians.

| Table | Rows | Before | After |
|---|---|---|---|
| Key of one column | 1 | 138, 144, 120 | 126, 134, 130 |
| | 3 | 179, 163, 190 | 201, 173, 180 |
| | 8 | 401, 292, 282 | 416, 273, 279 |
| | 4,000 | 60,700, 61,200, 59,500 | 52,400, 57,600, 55,800 |
| Key of two columns | 1 | 131, 123, 143 | 116, 140, 142 |
| | 8 | 398, 234, 350 | 373, 454, 384 |
| | 4,000 | 64,800, 60,300, 59,500 | 59,200, 51,600, 67,500 |
| 24 partitions | 1 | 169, 139, 200 | 591, 639, 538 |
| | 8 | 869, 923, 909 | 1,202, 1,292, 1,207 |
| | 4,000 | 87,800, 59,100, 78,600 | 127,700, 110,300, 105,600 |

Plain tables differ by less than the noise. A partitioned table pays about 0.4 ms of planning per statement, whatever its size.

## Limits

A list prunes only by the first column of a partition key. With a key of several columns, a table with an identity is therefore
replayed row by row. One without an identity would be scanned for each row, so it locks all partitions that share the first column.
