# One undecided write makes all new shared writes unavailable (open)

**Found by** an independent tester (a model), core.

**Symptom.** One of three witnesses is down, and another restarts while a write is undecided. Its participants then refuse every
shared write with `witnesses_unreachable`, also of other rows, until the third witness returns.

**Cause.** The restarted witness may not count for the older attempt, which sets `Consensus.is_stalled`.

**Failed attempt.** Without that flag, the simulator's new write ended as `pending` instead. The undecided attempt has a fixed
timestamp and may have committed, so no later commit can be applied before it. Applying them first would let two peers show
different orders. The refusal is the better outcome, since it holds no locks. Only deciding the older attempt can help.

**Test.** `tests/protocol/test_known_stalls.py`, as an expected failure.

**Review.** An independent reviewer (a model) checked the argument, and agrees that later commits cannot precede the undecided one.
