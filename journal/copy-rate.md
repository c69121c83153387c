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

Under load that missed the target of 20,000 rows/s. Beside 200 updates/s, with all four peers and their server on 8 cores, the whole command took
39.8 s for 400,000 rows, against 26.4 s when idle. Nearly every chunk then has an updated row, and only pure insertions overlapped. Letting updates overlap
too gave 32.3 s, or 12,400 rows/s including about 6 s before the first row. The updates had a p99 of 49 ms.

A chunk starts small because nothing tells the width of the rows in advance, and shrinks to about 1 MiB. The receiver holds at most five.

I expected more from overlapping the apply. The trial is the longest stage: it took 41 us per row in its worker, and the
receiver's main process 18. So [two trials](#two-trials-at-a-time) now run at once.

An overlapping trial is validated by locks like any other. But the lookup that finds a row already equal takes no lock, so only chunks with
disjoint keys and no deletion overlap. If a trigger makes consecutive chunks conflict, the first conflict ends the overlapping.

The source used to keep its snapshot open until the last key was taken, which is 8 minutes for 10 million rows. The keys now wait in a temporary file.

## Two trials at a time

The joiner's worker was 57% busy and its main process 29%, and they took turns with the server. Now a second trial runs meanwhile. A first version made a whole chunk wait if
another had one of its keys, and gained nothing that a busy machine could show: the source sends an updated row again, so nearly every chunk has such a key. Now only that row waits.

A trial that ran beside another is not believed if it is refused, since the other may have its parent row. It runs again alone, and the overlapping ends. So it does if the other chunk has changed one of its keys.

400,000 rows beside 200 updates/s, with all peers and their server on 8 dedicated cores. Old and new alternated, and every completed run verified. Other work loaded the machine during the first two pairs.

| Rows/s | One trial | Two trials |
|---|---|---|
| While copying | 12,800, 17,400, 17,600, 18,800 | 27,800, 18,200, 32,500, 32,800 |
| The whole command, with 5 to 7 s before the first row | 10,100, 13,400, 14,100, 15,000 | 19,000, 13,500, **22,900, 22,600** |
| p99 of the updates, ms | 124, 79, 58, 57 | 92, 171, 78, 70 |
| The joiner's main process, MB | 120 | 130 to 133 |

A fifth run with one trial copied 10,900 rows/s on the loaded machine, and its partner was cut off. Without load, a join of 150,000 rows takes 1.3 times as long as their `INSERT`.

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

Two options were then tried.

| Experiment | Result |
|---|---|
| One commit, by lifting the limit of 4,000 rows, in the simulator with rows of two integers | A direct reader saw only none or all of the rows, also beside concurrent updates. But memory grew by 166 MB for 100,000 rows, against 102 MB in chunks, and by 661 MB for 400,000 (one run each, with both peers and their databases in one process). So it moves the limit, and cannot copy 40 million rides. |
| A PostgreSQL policy on `xmin`, which needs no mark | It hid an inserted row. It also hid a row that a later transaction had only updated, so a reader lost acknowledged rows of other groups. A superuser still saw the partial copy. |

The others follow from the databases' manuals. Until the switch, the joiner is no member of the group, and its copied rows are its own.
