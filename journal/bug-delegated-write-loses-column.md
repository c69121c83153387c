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
