# A key shift in a cycle was rejected as non_convergent

**Found by.** Independent tester (a model), recovery and protocol

**Symptom.** `UPDATE item SET id = id - 1, z = 3` is rejected in a cycle with one narrower view. It commits at 683fc72.

**Cause.** Since 5e2c2a8, the putback of a wider view runs first. A late input omits the changes and markers that its group knows, so
it cannot move the rows, and the narrower view no longer shifts them after another putback has written the table.

**Fix.** An input has the [whole shift](key-shift-loses-assigned-value.md), so any view can move the rows.

**Failed attempt.** Running the putbacks in their order of arrival left 1 of 24 such rejections, and fired triggers once per view.

Cycles of [`DISTINCT` views](key-update-in-cycle-of-distinct-views.md) and [filtered views](key-shift-with-late-unfiltered-view.md)
had other causes.

**Cost.** A late input also repeats the changes and markers of a shift that its group knows, so it is larger. This is from reading the
change, and unmeasured.

**Test.** `tests/protocol/test_key_shifts.py::test_shift_commits_in_a_cycle_with_a_narrower_view`
