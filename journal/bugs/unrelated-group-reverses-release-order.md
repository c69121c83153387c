# A group of an unrelated table reversed the release order

**Found by.** An independent tester (a model), core.

**Symptom.** Peer b withheld a note until a flag arrived, which d withheld for an input from e that never came. Once b and e
shared any table, the coordinator released b first, and a leaf stored the hidden note.

**Cause.** The coordinator ranked waiting peers by their distance through all groups, including those for which a peer had no
change.

**Fix.** It first ranks them by whether another peer's unsent change can reach them, starting at that change's receivers. The
distance only breaks ties.

**Cost.** One more search of the groups per waiting peer and release (unmeasured).

**Test.** `tests/protocol/test_late_inputs.py`: `test_unrelated_group_does_not_reverse_the_release_order`.
