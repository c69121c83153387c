# The rate of a join

## Problem

A joiner copied 3,000 rows/s, while one `INSERT` carried the same rows to it at 14,000 to 22,000. A chunk had 256 rows, each end read them with
one query per row, and the source's read, the transfer, the trial and the apply all waited for each other.

## Changes

A PostgreSQL joiner and source, with rows of six columns. The machine was busy, so the rates of one commit vary by about a fifth.

| Change | Rows/s while copying |
|---|---|
| Before | 3,000 |
| Chunks that double up to 4,096 rows, one query per 256 keys, and the next chunk requested before the last is written | 16,500 |
| A trial of insertions overlaps the apply of the previous one; the source lists only key columns | 17,800 |
| A canonical timestamp is only validated, together with unrelated work on trials | 19,800 |

Those are 400,000 rows without other writes. The joiner's main process had 109 MB, and the source's 84. With 150,000 rows and the start of the
joiner, a join took 13.5 s instead of 49, and the `INSERT` 10.2 s.

**Under load the target of 20,000 rows/s is missed.** Beside 200 updates/s, with all four peers and their server on 8 cores, the whole command took
39.8 s for 400,000 rows, against 26.4 s when idle. Nearly every chunk then has an updated row, and only pure insertions overlapped. Letting updates overlap
too gave 32.3 s, or 12,400 rows/s including about 6 s before the first row. The updates had a p99 of 49 ms.

A chunk starts small because nothing tells the width of the rows in advance, and shrinks to about 1 MiB. The receiver holds at most two.

I expected more from overlapping the apply. The trial is the longest stage: it took 41 us per row in its worker, and the
receiver's main process 18. Two trials at once would be the next step, and need an order for a key that two chunks contain.

An overlapping trial is validated by locks like any other. But the lookup that finds a row already equal takes no lock, so only chunks with
disjoint keys and no deletion overlap. If a trigger makes consecutive chunks conflict, the first conflict ends the overlapping.

The source used to keep its snapshot open until the last key was taken, which is 8 minutes for 10 million rows. The keys now wait in a temporary file.

## Partial copies stay visible

A direct reader of the joiner's database sees a large copy grow. No option removes that in bounded memory:

| Option | Why not |
|---|---|
| One commit | The operations of a commit are one log record and are held in memory, up to `max_transaction_bytes`. One conflicting write restarts it. |
| Staging tables, and a swap at the switch | Rows arrive through the member's putbacks, which write its own tables and fire its triggers. |
| Locking the tables against readers | It also blocks the peer's other groups, which may use the same tables. |

Reads through the peer are refused with `copy_incomplete`. Nor can the direct reads, or the join, be refused:

| Refusal | Why not |
|---|---|
| Of a SQLite reader | SQLite runs no hook or trigger for another connection's read. A file lock would stop reads of all tables, and the peer's own readers. |
| Of a PostgreSQL reader, by `REVOKE` or a row security policy | A superuser bypasses both. A policy that hides the copied rows needs a mark on each, and cannot show the old version of an updated row. |
| Renaming the tables for the time of the copy | A reader of the member's other rows would fail for minutes, and SQLite rewrites every view and trigger that names them. |
| Of a join above one commit | Such a join is ordinary input: the one above has 400,000 rows. |

These follow from the databases' manuals, and none was built. Until the switch, the joiner is no member of the group, and its copied rows are its own.
