# A paused standby blocked the copies of direct changes

**Found by** an independent tester (a model), core.

**Symptom.** One standby paused while it received exempt tables. The other stayed `in_sync` without later direct changes, and the
primary could neither stop nor give way.

**Cause.** Uploads run one after another, and each request of one may take 300 s, which a slow disk needs.

**Fix.** An upload is interrupted as soon as the log's link to that standby stops streaming. That link has a timeout of about a second.

**Cost.** An upload starts again if the link drops meanwhile.

**Test.** `tests/replication/test_paused_copy.py`
