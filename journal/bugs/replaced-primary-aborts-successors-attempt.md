# A replaced primary aborted its successor's attempt at one participant

**Found by** a developer (a model), from reading. It was reproduced on the simulator, not on separate processes.

**Symptom.** A write was acknowledged, and one member lacked it.

**Cause.** That member got the delta through a relay, and sent its vote to the origin's replaced primary. A coordinator answers
`Finished` for an attempt that it does not know, so the member discarded its revision. The transport repeats unanswered frames to the
successor, which could thus count the vote and commit. The member then confirmed an attempt that it no longer had.

**Fix.** A coordinator says nothing about an attempt of a later boot than its own. Its answers about earlier attempts stay true after
its replacement, because it never proposed them or has every confirmation.

**Alternative.** Confirming the epoch before each `Finished` would add a round trip to the standbys to every abort.

**Cost.** The participant keeps its locks until it reaches the successor.

**Test.** `tests/protocol/test_replaced_coordinator.py`
