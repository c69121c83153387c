# One absent witness stopped a peer with standbys

Found by an independent tester (a model), standbys.

All nodes restarted except one of three witnesses. The other two could not finish their recovery, so no replica could be promoted, and a
neighbor that needed the peer to vouch for it did not start either.

Counting recovering witnesses would be wrong: one may have an old disk, and the absent one a later configuration. Instead all replicas
agree on a *provisional* primary, and leave the witnesses' configuration unchanged.

- The candidate has the longest log of all replicas, and is in sync in the configuration that the recovering witnesses report. If any
  replica knows of a later promotion than that configuration, nobody takes over.
- Each replica grants the epoch, and stops following earlier primaries. A restart, a campaign or the log comparison of an ordinary
  candidate ends the grant, and the provisional primary steps down before it writes to that replica again.
- Each frame needs every replica, so whichever configuration the witnesses really hold stays valid.
- The epoch is in the round of the last promotion, so the next ordinary one is later.
- The primary starts like any peer without recovered witnesses: its neighbors must vouch for it.

Cost: one new request between replicas. The provisional primary cannot drop a standby, and it switches over once the witnesses have
recovered. The simulator covers this, but `model/replicas.pml` does not.

Tests: `tests/replication/test_provisional_primary.py`.
