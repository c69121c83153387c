# Rebuilding a standby filled the primary's disk

Found by an independent tester (a model), standbys.

With disks 60% full, an empty standby made the primary exit, and then its successor. An upload first copies the database into the data
directory. The copy filled the disk, and the link treated only connection errors as its own failure.

`RemoteMirror` now checks the free space first, one copy at a time, and reports any failure of the copy other than corruption as a
failure of the link, which retries every 5 s. A standby removes the staging file of a failed upload.

Cost: a standby or a mirror process is not rebuilt while less than 1.25 times the database's size is free. Streaming the pages would need
no space, but the structure check and the removal of planner samples run on the copy.

Tests: `test_snapshot_that_would_fill_the_disk_is_refused`, `test_failed_temporary_copy_is_a_failure_of_the_link`.
