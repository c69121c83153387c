# An input for one row ended the wait for all rows

**Found by.** An independent tester (a model), core.

**Symptom.** One `UPDATE` hid two rows, whose flags reached a peer through one group at different times. After the first
flag, the peer sent the second row's hidden value.

**Cause.** Any delta of a view counted as that view's complete input.

**Fix.** It counts only if it has the key of each row that the peer would send. If the two views' keys come from different
columns, the peer defers the rows until no message is in flight.

**Cost.** One round trip to the coordinator and one more trial for such a hop.

**Test.** `tests/protocol/test_late_inputs.py`: `test_input_for_another_row_does_not_end_the_wait`.
