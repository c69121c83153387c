# A first primary waited forever for a standby's unused log

Found by the simulator.

With `min_log_copies = 2`, a first primary started three times, copied its log to its only standby and lost its disk. `authorize_repair`
protected the standby's longer log until a vouching, which needed a durable frame and so that standby.

The primary now reads such a log, and overwrites it if it has no commit and no start that anybody vouched for. Cost: one read of a segment.

Test: `test_first_primary_that_loses_its_disk_overwrites_an_unused_log`.
