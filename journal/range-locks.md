# Range locks

## Problem

A range condition locked its table, or all rows of the equality beside it, such as `status = 'completed'`. Only a large transaction
locked a range, and only on the leading integer column of an index. Archiving 15,000 rides by time in batches of 3,000, beside 300 updates/s
of other rides, took 14 s and got 42% of those updates refused. Each waiting update also followed the batch and replayed its 3,000 operations,
which delayed the batch's apply. A transaction that read a time range and idled was aborted after 200 ms, every time.

A reader can lock a range only if writers say where their rows are. They did so for integers, but not for times or decimals.

## Options

| Option | Verdict |
|---|---|
| One rank key per ordered index, with the leading values, and today's range spans | Not built. `status = 'completed' AND id < 3000` has no common index, so the planner would have to guess which condition is narrower. Both guesses are wrong for common statements: `rider_id = 5 AND id > 1000` wants the other one. |
| Writers publish ranks only once a range on that column has been read | Not built. It costs nothing until then, but each process of a peer has its own planner, and the first range would block all writers until they had been repeated. |
| The lock table tests the reader's condition on the writer's rows | Not built. Operations are opaque to the lock table and the history, and they are in another process. |
| A reader conflicts only with a writer that has both its prefix key and a rank in its range | Unsound. A session adds its keys statement by statement, and only the missing ones are compared. |
| **One rank key per row image with all indexed values, and a box over it** | Chosen. A condition that the peer does not understand is simply left out of the box, so a box is never wider than the former lock. |

A box has the shape of a span with codes. The first version kept its intervals where an ordered claim's span has its leading values.
A new index of the commit history read them as such, and would have missed conflicts.

A large transaction's rank keys are packed into one bounding box per chunk. Any trial with over 10,000 keys is now packed, where it used to lock
tables. Without that, the new keys would have made a receiver of 3,000 updates lock its table.

## Limits that only the database can compute

`now() - interval '30 days'` and `'2024-01-01'` depend on the server's clock, the session's zone and its calendar.

| Option | Verdict |
|---|---|
| Compute them in Python, and widen by the possible error | Not built. A zone may be 167 hours from UTC, and the server's clock has no known error. sqlglot also reads `interval '1 day 07:00'` as a tree that need not have the hours. |
| **Ask the database for the value** | Chosen, for a short list of operators and functions. It costs one round trip, only for such statements. |

A trial asks before and after the statement and locks both results and what lies between, because SQLite's clock advances and an interleaved
PostgreSQL transaction can restart. A limit that reads the clock is rounded to a minute. Otherwise a stale trial would need a new lock at each
repetition, and after three it would lock the table. A session that has set another zone gets no computed limits: its prepared statements have read their literals in the old one.

## Gains

`dejima bench maintenance archive-by-time --rows 100000 --changed-rows 15000`, on PostgreSQL 15, 8 cores of a busy machine and CPython 3.11. One run each:

| Version | Archiving, s | p50, ms | p99, ms | Refused |
|---|---:|---:|---:|---:|
| Before | 14.3 | 2,975 | over 5,000 | 42% |
| Only: no predecessor with over 64 operations per step | 3.6 | 178 | 720 | 0 |
| Only: boxes and packing | 1.5 | 28 | 138 | 0 |
| Both | 1.4 | 27 | 130 | 0 |

The limit on predecessors still matters for a condition without an index. Beside the idle reader, the p99 fell from 344 to 42 ms, and the reader
commits. Without it the p99 was 21 ms.

## Cost to other writes

The locks of one write at a dispatcher, from its row operations to their release, with the history:

| Version | Status update, bytecodes | Booking, bytecodes | Hot loop, µs |
|---|---:|---:|---|
| Before | 2,050 | 3,065 | 18.5 and 27.6 |
| With rank keys alone | about 200 more | about 800 more | |
| With the loops below | 1,770 | 2,308 | 21.7 and 28.4 |

Each value is now encoded once for all keys of a row, and the lock table, the span index and the history's eviction filter their keys in C. So a write runs
fewer bytecodes than before, but hashes two or three more keys and parses a time. In a hot loop that leaves 1 to 3 µs, of several milliseconds per write.
A whole write of three members in the simulator ran 66,227 bytecodes before and 66,213 after. Its prepare record grows by 140 to 230 bytes. The span index used to index the keys of a name for ever once it had seen a span of it, and now forgets the name.

## Checks

`tests/rules/test_lock_soundness.py` now generates ranges with every operator, affinity and kind of operand on SQLite.
`tests/backends/postgresql/test_range_locks.py` compares boxes with the server's own results for twelve types in two zones. 60 seeds of 250 queries and 40 rows found no fault.
Both find planted ones: numeric text read as a number in a text column, a box without its ends, no allowance for `real`, a date operand that keeps its time of day, and trailing spaces.

## Bulk updates

On PostgreSQL, an update of 300,000 shared rows took 32 s, and the p99 of other writes was 235 ms. On SQLite it took 14 s, with a p99 of 1.8 s and 1% refused.
That misses the aim of 1 s. SQLite has one writer, and the statement and the apply are each one transaction: 1.6 s each, of which plain SQLite needs 0.55 s for this update of an indexed column.
The rest is the capture hook and one statement per row, both in Python. At 550,000 rows, SQLite alone would take the whole second.
