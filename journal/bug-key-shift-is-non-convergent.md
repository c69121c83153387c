# A key shift in a cycle was rejected as non_convergent

**Found by.** Independent tester (a model), recovery and protocol

**Symptom.** `UPDATE item SET id = id - 1, z = 3` is rejected in a cycle with one narrower view. It commits at 683fc72.

**Cause.** Since 5e2c2a8, the putback of a wider view runs first. A late input omits the changes and markers that its group knows, so
it cannot move the rows, and the narrower view no longer shifts them after another putback has written the table.

**Fix.** Putbacks run in the order of arrival if keys overlap and the inputs have different markers.

**Open.** Of 400 random key updates in the simulator, 24 that commit at 683fc72 were `non_convergent`, and one of them still is.
Its groups have the columns `ab` y z, `bc` x y, `ac` x y z and `cd` x z, and b sets `id = id - 1, x = 3, y = 3`.

**Cost.** In such a shift, a trigger can fire once per view, as at 683fc72.

**Test.** `tests/protocol/test_key_shifts.py::test_shift_commits_in_a_cycle_with_a_narrower_view`
