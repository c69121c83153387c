# A key shift was rejected if its filtered view arrived first

**Found by** a developer (a model), with random key shifts that commit at 683fc72.

**Symptom.** `UPDATE item SET id = id - 1` was `non_convergent` for 2 of 14 simulated message orders, if one group had a filter and another had none.

**Cause.** After the filtered input, the receiver told the other group that a key was vacant. The later input gave that key to another row.
The hint for the next attempt had the shape of a deletion, but the change was sent as part of a key update, so it withheld nothing.

**Fix.** A withdrawn deletion also yields a hint with the shape of its key update.

**Cost.** One more hint in such a retry; not measured.

**Test.** `tests/protocol/test_key_shifts.py::test_shift_commits_if_a_filtered_view_lacks_the_row_that_takes_a_vacated_key`
