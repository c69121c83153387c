# Vote deadlines expire in a queue of claims that advances

**Found by.** Independent auditor (a model), checks

**Symptom.** Claim seed 238 had 14 vote timeouts without a fault. The check had been replaced by a bound on stalls.

**Cause.** A claim reported progress only after the commit of an attempt that it directly waited for, and these waited only
for other waiters.

**Fix.** None yet. The strict check is back in the claim runs. 70 claims at a database that takes 180 ms per job also have
vote timeouts, although all commit.

**Failed attempts.** Reporting the progress of the queue's head removed the timeouts of seed 238, but one write was then
still `pending` after 5 s. It did not change the slow database's 36 timeouts. Counting the running trials of the head's
blockers too left 21.

**Test.** `tests/protocol/test_claim_queue_progress.py`, as expected failures
