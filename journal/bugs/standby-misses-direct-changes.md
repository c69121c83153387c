# In-sync standbys lacked direct changes

Found by independent testers (models), standbys and access. Each case lost rows in a switchover or a failover.

| Case | Cause | Fix |
|---|---|---|
| A directly created table, or a virtual one | The copier took its tables from the catalog of the last open | It exports every table without guards, in the transaction that reads them |
| A standby that missed a direct change and a migration | The copier waited for equal migration digests, which include each file's own tables | The standby applies the log up to the primary's position, and any remaining difference is copied |
| A returning standby | It was `in_sync` before its first copy | It joins the set after that copy, unless writes need it earlier, and ranks last until then |
| A direct commit near a sweep | Truncating the write-ahead log on another connection changed `data_version`, so the next change was ignored | The writer's connection truncates it, which leaves that counter alone |
| An open connection to a standby's file | The whole-file copy was renamed into place | The backup API overwrites a usable file, also in a restore |
| `PRAGMA user_version` | It was not compared | It is part of the schema digest |

An import must not overwrite logged writes. So the standby first reaches the export's position, and refuses an export that precedes a
migration or a table image. A former primary notes the digest that its standbys have, and keeps its file if it returns with another.

An overwrite in place needs room for the database once more, in the write-ahead log, and waits for a direct writer's lock.

Tests: `tests/replication/test_direct_changes.py`, `tests/engine/test_outside_commits.py`,
`test_former_primary_keeps_the_direct_rows_that_it_had_not_copied`.

Cost: a returning standby is in sync later, and a whole-file copy needs the disk space named above. Not measured.
