# A relay forwarded a value before its hiding column

**Found by.** The developers, and reproduced by an independent tester (a model), access.

**Symptom.** A neighbor assembled a wide row from two paths, and sent it with the new value and the old flag. The next
member's filter passed the value on.

**Cause.** A peer waited only for inputs that could hide a row from its own views. It also took one table of a group
for that group's whole input.

**Fix.** It also defers a row while another table's input can change a shared column that the present input neither
shows nor changes. The first version also waited for changed columns, which delayed every booking of the Gimlet
workload. Now none of its 500 sampled operations is deferred.

**Cost.** One round trip to the coordinator and one more trial per hop that widens a row, and no column-copy shortcut
there.

**Test.** `tests/protocol/test_late_inputs.py`, `tests/engine/test_completing_inputs.py`
