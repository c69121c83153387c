# A resynchronization forgot idempotency keys after a partner was replaced

Found by an independent tester (a model), core protocol.

Peer a committed a keyed increment in group {a, b}. Then c joined and b left. After a lost its disk and mirror, its resynchronization
succeeded without `--lost-secret`, and the repeated key ran again.

If all other members had joined within the retention, the peer assumed a new group, and took their digests for complete. The replies
could not tell a new group from one with replaced members.

A joiner now logs which members already had the group started without it. Their offers say so, and no switch precedes those. It reports
a gap only to these members. The peer stays fenced if every other member reports one. Fencing whenever all had joined recently was
rejected: every resynchronization in a new group would have needed `--lost-secret`.

Cost: if all its partners joined after it and within the retention, a peer that loses its log needs `--lost-secret`, even if it
never used a key. A join logs one record per earlier member. `KeyDigestGaps`, which no release has, gets a field. A resynchronization
in a new group no longer needs all members.

Still open: if the whole group was removed, or all its other members are evicted, the peer's files name no member to ask, and the keys
count as unused. The peer has lost its own record of that group. A fix must ask every peer of the alliance, and decide what an absent
one means. That changes who exchanges messages with whom, and was not tried.

Tests in `tests/operations/test_key_history.py`: `test_peer_stays_fenced_if_its_partner_was_replaced`, and the expected failure
`test_key_of_a_removed_group_does_not_run_again`.
