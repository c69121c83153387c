# A relay delegated a value that the same write hid

**Found by.** An independent tester (a model), core.

**Symptom.** A relay got a contended row's note from the origin and its flag through another member. One `UPDATE` set the
note and hid the row. The queue host behind the relay's filter received 21 of 21 hidden notes.

**Cause.** The relay translated a delegated update for the next group before any attempt existed, so nothing withheld it.
Within an attempt, it also looked for possible senders only from the coordinator, although a delegated write's other changes
start at its origin.

**Fix.** A relay does not delegate to a view that another input can hide or complete, and runs the write itself. The peers
that delegated a step count as its sources.

**Cost.** Such writes are batched at the relay, which needs a turn from the queue host (unmeasured). The hot rows of the
Gimlet benchmark are still delegated.

**Test.** `tests/protocol/test_delegated_hidden_values.py`.
