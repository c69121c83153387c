# `dejima verify` waited without end for a silent replica

**Found by** the audit of known bugs (N28), from two comparisons that did not finish after standby fault runs.

**Symptom.** With a paused former primary, whose standby had taken over, the command had not returned after 60 s.

**Cause.** Its request has no timeout, because scans can take any time. It went to the first replica, and to the next only after an
error. Whether the two recorded runs had this cause is unknown.

**Fix.** While it waits, the command polls that replica's status. After 10 s without one it asks the next replica, or fails.

**Cost.** One status request per second for each running group.

**Test.** `tests/replication/test_verification.py`
