# A delegated write committed without one of its columns

**Found by.** A developer (a model), with random cyclic layouts in the simulator.

**Symptom.** One `UPDATE` set two columns of a contended row, and was delegated through a view with only the first. It committed, but
the origin kept the old value of the second. This was not repeated on real processes.

**Cause.** The origin took the host's echo of the update for a partial input, and withheld its own other changes. The host then sent
a wider row with the old value, whose putback overwrote the client's.

**Fix.** An origin whose only input is that echo sends all its changes at once, as it does without delegation.

**Cost.** None is known (unmeasured).

**Test.** `tests/protocol/test_delegated_hidden_values.py`: `test_origin_sends_the_other_changes_of_a_delegated_write_at_once`.
Without the fix, it fails on the origin's waiting vote. The release order alone already preserves the column in that layout.

## The first fix was incomplete

**Found by.** An independent tester (a model), core, on real processes: 108 of 277 committed increments of the second column were lost.

**Cause.** The host's wider row can reach the origin through another member, before or with the echo. Its putback then overwrote the
client's value, and the prediction had been checked before the putbacks.

**Fix.** A peer that delegated a write refuses the step as mispredicted if any input differs from a row that its own form of the write
changes, except for the delegate's amendment. The write then runs without delegation.

**Cost.** In such a cycle, the write can take one more attempt. Each delegated step with input compares its rows (unmeasured).

**Test.** `test_delegated_write_keeps_its_other_column` in `tests/protocol/test_delegated_columns.py`
