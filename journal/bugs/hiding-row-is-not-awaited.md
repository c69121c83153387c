# A hiding row of the same table was not awaited

**Found by.** An independent tester (a model), core.

**Symptom.** A relay shared a row only while its parent, in the same table, was public. One transaction hid the parent and
set the child's note, and the relay sent the note before the parent arrived. An aggregate likewise disclosed an intermediate
total.

**Cause.** A column that an input shows counted as final in every row of its table.

**Fix.** If a view reads a table twice, or through a query whose key does not identify that table's row, no input makes the
table final. The view awaits each other share that writes it, including the input's own, whose rows can arrive in several
deltas.

**Cost.** A received write that changes such a view takes one more round trip to the coordinator and one more trial, also
without a cycle (unmeasured). A member's own writes do not.

**Test.** `tests/protocol/test_late_inputs.py`: `test_hiding_row_of_the_same_table_is_awaited`.
