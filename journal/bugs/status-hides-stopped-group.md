# `status` hid a group that a partner had stopped

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** Every shared write failed, but the member's `status` exited with 0.

**Cause.** The status showed only the member's own stage and its own requests.

**Fix.** A peer notes the offers of suspended members, and reports the group as taking no writes.

**Cost.** None.

**Test.** `tests/operations/test_reconfiguration_reports.py`
