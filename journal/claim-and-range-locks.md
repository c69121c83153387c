# Locks of claims and of large transactions

## Problem

`UPDATE vehicle ... WHERE id = (SELECT id FROM vehicle WHERE zone = ... LIMIT 1)` locked all of `vehicle`. The planner
finds join keys by a lookup before the statement, which it cannot do in a table that the statement writes. That was the
only table lock of the `production` profile, and it serialized every booking with every other ride update. A large
transaction also locked whole tables, to bound its lock set.

## Claims

1. A row that is selected by a unique key from the same table is among the rows of that selection. The outer access then
   needs no lock, which leaves one lock per zone.
2. With `SKIP LOCKED`, the statement gets a filter on the keys that others hold, as one JSON parameter. Its row operations
   reveal the claimed keys, so it needs no further round trip. Other forms, such as a `WITH` clause, select the keys first.
   A repeated trial uses the same statement with the filter inverted, so that it scans in the same order and picks the
   same rows.
3. Trials that overlap in time cannot know each other's keys. Each skips as many rows as the running claims of its zone
   will take, by `OFFSET`, and repeats if it still collides. The first version put `OFFSET` after the locking clause,
   which PostgreSQL refuses. Removing the clause instead made trials on different connections wait for each other's rows:
   6 lock timeouts in 1,060 bookings. Claims that write their rows [now take turns instead](postgresql-interleaving.md#claims-of-concurrent-jobs).
4. An ordered claim locks its zone only up to its row. Ranks relative to the clock would have needed no ranges, but are
   unsound once a transaction stays undecided for long. Locking only the rank of a new row was wrong too: trials that share
   a PostgreSQL transaction see each other's writes, and a claim silently picked the second row after another trial had
   moved the first. Old rows now lock their ranks as well, unless a constant condition of the claim excludes them, as it
   does for a vehicle that ends its ride.

## Large transactions

| Option | Result |
|---|---|
| Keep every key | A tuple and two dictionary entries per key, also in the prepare record |
| Bucket keys above the row keys | Two more keys for every small write, false conflicts at the edges, and no use for text keys |
| Spans | Chosen. One key per chunk and index holds a range, sorted integers or sorted checksums. Small writes pay only while a span is held. |

The statement's own `id <= 200000` becomes a span too. An ordinary trial still locks the table for it, because the
PostgreSQL adapter compares the lock sets of its steps by key alone.

During an update of 200,000 rows at two SQLite peers on a busy machine, 46 writes to other rows of the table had a median
of 0.1 s, and none took 0.7 s. On PostgreSQL the median of 773 was 0.02 s, but the writes that were ordered behind the one
large apply waited 4 s for it. A step that cannot be divided still locks its tables.

## Triggers on PostgreSQL

Any trigger used to make the new row unknown, so an upsert on a table with an `updated_at` trigger locked the table. The
columns that a PL/pgSQL body may assign are now read from its tokens. A body of conditions, assignments and plain
statements is planned like a SQLite trigger, without lookups, since a session's operations are locked outside its
transaction.
