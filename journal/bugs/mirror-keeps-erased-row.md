# A mirror's snapshot kept erased rows of unmanaged tables

Found by an independent tester (a model), access.

A mirror process, or the directory mirror of a large database, only replays the log onto its snapshot. Direct deletions never reached it,
so an erased value outlived the deadline.

A peer with unmanaged tables now stores a new snapshot once per log retention. A mirror process takes it on a second connection, and
releases no segment meanwhile. Emptying those tables in the snapshot was rejected: it removes rows that an operator may accept after a
restore, and a wrong table list would delete managed rows. Uploading on the log's connection would stop writes.

The cost is one copy of the database in 36 hours by default. Test: `tests/operations/test_snapshot_refreshes.py`.
