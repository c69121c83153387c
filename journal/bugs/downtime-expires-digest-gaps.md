# Downtime counted toward the retention of lost key digests

Found by an independent tester (a model), core protocol.

Peer a committed a key, and both a and its only neighbor lost their logs. After all nodes had been stopped for the retention of 100 s,
a's resynchronization succeeded, and the key ran again after 33 s of run time. Without the downtime, a stayed fenced.

The neighbor compared the times of its log's loss and of its joins with the system clock, while keys expire by the `RetentionClock`.
A forward clock jump had the same effect.

It now also logs both times as readings of its `RetentionClock`, so a gap ends when the missing digests would have expired there.
The system times remain for the key history, which compares them between peers.

Cost: two more fields in `KeyDigestGaps`, which no release has, and one more log record after a lost log. No attempt failed.

Test: `test_downtime_does_not_end_the_retention_of_lost_digests` in `tests/operations/test_key_history.py`.
