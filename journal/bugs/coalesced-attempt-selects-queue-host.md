# After an outage, writes of hot rows kept timing out

**Found by.** A developer (a model), history runs on a saturated machine.

**Symptom.** `history run`, `production`, seed 5 made no progress in the 60 s after a database outage. Three of the four hot
rows now queued at a fleet, where their writes had a median of 3.8 to 5 s and timed out. The row that still queued at the
airport had 1.1 s.

**Cause.** A hot row's host is the center of the groups that the next committed attempt changes. A backlog is coalesced, so
the groups of unrelated writes counted too. A host stays for as long as its row is hot, and a distant host keeps it hot. The
simulator reproduces the wrong host; the real run did not record which attempt selected it.

**Fix.** A coalesced attempt selects no host.

**Cost.** A hot row's queue begins only with a write that runs alone, as each write does after a conflict. Not measured.

**Test.** `test_coalesced_write_does_not_move_the_queue_host_of_a_hot_row`
