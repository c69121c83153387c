# Another group's change counted as a view's input

**Found by.** An independent tester (a model), core.

**Symptom.** One `UPDATE` hid two rows. A relay had both notes from one group, and row 1 with its note and flag from another.
It sent the hidden note of row 2.

**Cause.** The check for a complete input read the view's resulting changes, which include the rows that other groups' inputs
changed. So did the check for views that divide a table among groups.

**Fix.** Both read the keys of the received changes.

**Cost.** One round trip to the coordinator and one more trial if the second row never arrives (unmeasured).

**Test.** `tests/protocol/test_late_inputs.py`: `test_wide_input_for_another_row_does_not_end_the_wait`.
