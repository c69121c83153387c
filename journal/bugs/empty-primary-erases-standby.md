# An empty primary overwrote the last replica with data

Found by an independent tester (a model), standbys.

Both in-sync replicas returned with empty disks. One took over, was fenced, and repaired the third replica from its own empty log.
`Primary.authorize_repair` protected a longer log only if the primary had been the sole in-sync replica.

A primary that nobody has vouched for now leaves alone every out-of-sync standby whose log is longer. Length alone is not enough, since a
fenced log grows with each start, so a fenced primary overwrites no such standby at all. That standby stays `unreachable` meanwhile.

Test: `test_empty_replicas_keep_the_files_of_a_standby_that_was_out_of_sync`.

Cost: the protected standby does not rejoin by itself. Writes do no more work.
