# A peer was released before the peer that held its hiding flag

**Found by.** An independent tester (a model), core.

**Symptom.** One `UPDATE` set a note and hid its row. A peer waited for the flag from a relay, whose own sender waited for a
column that did not change. The first peer sent the note to a member that must not see it.

**Cause.** The coordinator compared only each waiting peer's direct senders with the other waiting peers. It also ended all
deferrals before any withholding.

**Fix.** It ranks the waiting peers by the hops from another waiting peer to one of their senders. A withholding peer that
none can reach goes before the deferring peers that it can reach. Deferring peers of equal rank are still released together,
so that 60 of them take one round trip.

Two peers that await each other have equal ranks. A vote therefore names the neighbors that its sender withholds a change from, and
a peer that no such change can reach goes first.

**Open.** If each withholds a change from the other, each change may hide the other's row, and one must be sent first. See
[mutual-withholding-releases-all-groups.md](mutual-withholding-releases-all-groups.md).

**Cost.** One search of the groups per waiting peer, if several wait.

**Test.** `tests/protocol/test_late_inputs.py`: `test_waiting_peer_behind_a_relay_is_released_first` and `test_peers_that_await_each_other`.
