# A reconnection undid `setval`

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** Invoice numbers were set back and invoice 1 was stored. After a clean restart of the server, the next was 51.

**Cause.** Each reconnection advanced every sequence to its maximum since the start of the peer.

**Fix.** The WAL record of a drawn value precedes that of any later apply, so a server that has the apply has the value. A reconnection now
restores only the values that were recorded after the start of the last stored apply. An `UNLOGGED` sequence has no WAL, so it still gets
its maximum.

**Cost.** No more queries; time unmeasured. The draws of a trial that no apply has followed are still restored over a later `setval`.

**Test.** `tests/backends/postgresql/test_sequence_positions.py::test_reconnection_keeps_a_sequence_that_was_set_back`
