# A key expired while its write was pending

Found by an independent tester (a model), clients.

A member was down for longer than the retention. The origin's stored result expired, counted from its own apply. When the member returned,
the key was unknown seconds after a `pending`, and the documented retry applied the write again.

The results of unacknowledged attempts are now part of each checkpoint, and answer a lookup that the database cannot. When a write is
reported after more than a hundredth of the retention, a local commit stores its result again, so standbys and mirrors restart its retention too.
Holding back the expiry instead would have kept all later results, and would not have reached those copies.

Cost: one more field in `PeerCheckpoint`, and a pending write's result stays in the log for as long as it is pending.

Test: `test_key_lasts_for_the_retention_after_a_long_pending_write`.
