# Retention by age

The log kept 17 segments and the feed 64 MiB. At 3,000 writes/s that is minutes, so no nightly backup could be replayed.
An idle peer had the opposite fault: nothing expired without new commits, so an erased name stayed for ever.

## A log of 36 hours

| Option | Result |
|---|---|
| Keep more live segments | About 20,000 files at peak. A start reads all of them, and repairing an empty copy transfers all of them. Not built. |
| Rename released segments | No file is recycled any more, so every byte of the log is written twice, once as zeros. Not built. |
| **Compress them into an archive, and recycle the file** | Chosen. It runs on its own thread, and zlib releases the interpreter lock. Recovery searches the archive by bisection, and only if the database is older than the live log. |

The archive is not repaired from another copy. A gap in it shows as a missing position during the replay.

## Where a value hides

| Place | Remedy |
|---|---|
| The open segment of an idle peer | A sweep forces a checkpoint. The frame carries the peer's clock and settings, so mirrors and standbys need neither. |
| The unused end of a recycled segment, and spare files | Zeroing at each reuse would double the log's writes. Instead, no file that exists at a sweep is reused afterwards. |
| The last row of the feed, which holds the applied position | It stays, without contents. |
| SQLite: results in the row of their batch | They are cleared when the result expires, even if the feed entry stays. |
| SQLite: free pages and cells | `secure_delete`. We feared copies left by rebalancing, and found none among 120,000 erased values of an indexed column, in 12 files with random inserts and growing rows. That is no proof. |
| SQLite: the samples of `ANALYZE` | Snapshots and backups omit them. The member owns those in its database, as it does a full-text index. |
| SQLite: the write-ahead log | One truncation per sweep |
| `.replaced`, staging and upload files | Deleted by age |

## Cost

Expiry has left the apply. It runs once a second with the server check: one round trip on PostgreSQL, and on SQLite one
transaction if any row is due or a result awaits its index. `secure_delete` writes freed pages once more. A sweep starts one
segment per hour. The effect on latency was not measured.
