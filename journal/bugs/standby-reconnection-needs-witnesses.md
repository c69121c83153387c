# A standby's reconnection needed the witnesses

Found by an independent tester (a model), standbys.

Without a witness majority, a 2 s pause of one standby stopped reads and local writes until the witnesses returned. The primary confirmed
its epoch with them before each repair of a log, because a replaced primary must not overwrite its successor's frames.

A standby now reports the epoch whose primary last verified it, and forgets that when it restarts, campaigns or hears of a later epoch.
If that is the primary's own, the standby is in the same state as on an unbroken connection, and the check is skipped.
A restarted standby still needs the witnesses. Cost: one more field in `StandbyState`.

Tests: `test_paused_standby_resumes_without_witnesses`, `test_restarted_standby_does_not_follow_without_witnesses`.
