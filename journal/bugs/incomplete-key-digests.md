# A keyed write ran twice after a resynchronization

Found by an independent tester (a model), membership.

The peer assumed that any member of a group has the digests of all its idempotency keys. A member that joined later has only the later
ones, and one that had resynchronized had none, even if its log was complete.

Each peer now logs when it joined a group and when it lost its log, and its replies say whether that was within the retention. The
resynchronizing peer waits for one complete member of each group, or else for all. If the digests were lost with a neighbor's log, it
stays fenced until `--lost-secret` gives them up. A resynchronization with a complete log keeps the neighbors' digests. Sending the
digests to a joiner was rejected: they are stored by origin, so it would learn of writes in other groups.

This left the gaps of `replaced-partner-forgets-keys.md` and `downtime-expires-digest-gaps.md`. Tests: `tests/operations/test_key_history.py`.

Cost: a resynchronization can need every member of a group. A join or a lost log adds one log record.
