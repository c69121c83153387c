# SQLite checkpoints off the event loop

SQLite checkpoints inside the commit that passes 1,000 log pages. With 9,000 one-row commits on random keys of 1,000,000
rows, one per millisecond, on a loaded virtual machine, two alternating runs gave:

| | Commits over 1 ms | Longest commit (ms) | Time in commits (ms) |
|---|---|---|---|
| Automatic checkpoints | 32, 35 | 19.6, 115.9 | 807, 1,016 |
| A thread copies, and the writer finishes | 9, 12 | 7.8, 11.1 | 553, 614 |

A thread alone is not enough, for two reasons.

- The log restarts only if a write begins while all of it is copied. Under load the writer must copy the last pages itself.
  That costs three small syncs, and skipping them could corrupt the database.
- A checkpoint that a commit overtakes does not sync the database file (`walCheckpoint` in `wal.c`). The writer would then
  wait for all copied pages, so the thread syncs the file.

A fixed threshold of 8,000 pages made restarts rare, but raised an apply from 56 to 63 µs, probably because most peers then
append to the log instead of overwriting it. So checkpoints started after 500 pages and 5 seconds, or after 16,000 pages.

That ignored their cost to other users of the disk. With checkpoints postponed during random seconds of `gimlet`
([log-syncs.md](log-syncs.md) has the method), the p50 of those seconds was 0.77 of the others' at 6,000/s on 32 cores, and 0.93 at 1,800/s on 8.
The standard errors were 0.07 and 0.04. The postponed work lands in the other seconds, so the real cost is about half of that.
54d0b6f raised the 500 pages to 4,000. Skipping the sync described below gained nothing: 1.00 and 0.98.

## Syncing the write-ahead log

An apply was not synced ([log-syncs.md](log-syncs.md)). Only a checkpoint or the kernel's writeback limited how old a prefix a
direct reader could see after a power loss. Three alternating runs of 1,000 one-row applies, 3 ms apart, on a loaded
virtual machine with CPython 3.14, in µs:

| | Median apply | p99 | Longest | CPU time per apply |
|---|---|---|---|---|
| No sync | 210, 238, 224 | 710, 810, 554 | 3,215 | 314, 347, 323 |
| `synchronous = FULL` | 1,469, 1,115, 987 | 5,937, 4,190, 3,464 | 10,857 | 818, 678, 605 |
| A thread syncs 0.1 s after a commit | 202, 248, 275 | 717, 645, 907 | 5,993 | 340, 369, 426 |
| Release 0.1.0: a thread syncs 1 s after a commit | 203, 208, 224 | 725, 564, 692 | 5,518 | 312, 309, 325 |

That broke P1 for direct readers. Now the sync is a job of its own that uses no connection, and a confirmation waits for a sync
that began after its apply. Locks are released before it, and trials run during it, which `synchronous = FULL` would not
allow. It adds one `fdatasync` to a write's latency, shared by all applies since the previous one. The kernel reports a failed
write once per descriptor, so the descriptor stays open and the error is permanent.

The first version synced on a thread, which was 16% of the profile samples of the busiest fleet in `gimlet` at 3,000/s. The lane now
uses the kernel's asynchronous I/O, as the peer's own log does.

## Checkpoints of other processes

Before SQLite 3.51.3, a checkpoint that overlaps a restart of the log records a wrong count of copied pages. The peer's own
library is newer, but a direct reader with SQLite 3.40 corrupted the database within a minute.

| Option | Result |
|---|---|
| `locking_mode = EXCLUSIVE` | Not built. It would end direct reads. |
| Restart the log only in a `TRUNCATE` checkpoint, which holds the checkpoint lock | Not built. If a reader makes it busy after the copy, the next write still restarts the log. Every sync would also extend the file. |
| An open-file-description lock on the checkpoint byte | Not built. It would block the peer's own checkpoints too. |
| **Chosen:** a POSIX lock on that byte of the `-shm` file | Other processes get `SQLITE_BUSY`. The peer's own checkpoint releases the lock, so a read transaction prevents the restart until the lock is held again. |

The cost per apply is one `SQLITE_CHECKPOINT_NOOP` call, in place of the WAL hook.

## A failed sync of the database file

A checkpoint that a commit overtakes counts its pages as copied before anything has synced them. When the thread's sync
then failed, Linux dropped the pages, and the checkpoint on close skipped them and deleted the log. Disabling that checkpoint
is not enough, because a direct reader may close last. So a failure resets the count in the `-shm` file to 0, and whichever
connection runs the next checkpoint copies the whole log again.

A full integrity check at each start would take time in proportion to the database. Instead, a connection that meets
corruption leaves a marker, and only a marked file is checked. Each copy for a mirror or a backup gets a `quick_check`.

## The cost of the sync before a confirmation

On 76 machines, that sync added 14 ms to the p50 and 23 ms to the p99 of `minimal`.

| Option | Verdict |
|---|---|
| Confirm once the log and the mirror have the commit | No. After a power loss, a direct reader would miss acknowledged commits until the peer starts. |
| Apply first, and sync the database together with the log | Not built. A reader sees commit C, and a power loss undoes it in both files. The mirror process or the neighbors vouch for the restart while the witnesses are down, and a local write L takes that position. A reader then sees L without C, which breaks P3. Waiting for every undecided attempt instead would keep peers from starting while a witness is down. Feed cursors after C would expire too. |
| Sync the frames together with the log, and publish them after both | Not built. SQLite does both within `COMMIT`, so every trial would wait for the sync. |
| Submit the sync last in the pass, and poll it first in the next | No gain |
| **Chosen:** zeros ahead of the log's end, so that a sync allocates nothing | An `fdatasync` of 4 KB takes 0.15 ms instead of 0.34. It helps until the file has reached its usual size. |

Standard p50/p99 in ms of `gimlet --apps 2 --dispatchers 2 --fleets 4 --rate 500`, in three alternating runs on 8 virtual cores that were 60 to 78% busy:

| Variant | Runs | Dispatchers' CPU seconds |
|---|---|---|
| Appending | 29/72, 26/65, 39/105 | 5.9 |
| With zeros ahead | 24/70, 32/65, 38/82 | 6.1 |
| Also last in the pass | 35/64, 31/58, 30/61 | 6.2 |
| No sync, which breaks P1 | 27/52, 16/46, 22/47 | 5.7 |
| befe0ab, which has none | 13/27, 17/37, 14/31 | 4.6 |

These runs cannot resolve the gain of the zeros. They do show that about half of the gap to befe0ab remains without the sync.
