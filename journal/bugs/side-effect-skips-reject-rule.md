# A side effect on another row bypassed the origin's rules

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A partner's trigger zeroed the fare of another ride, which its view read from a joined table or showed under another
key. The origin's rules did not run.

**Cause.** Only the table that supplies the key counted for other rows, and a view with other keys had no other rows at all.

**Fix.** For a row that the input does not name, every written column counts, except a shared parent's that the putback of another
view assigns. Views of one table are related through their base rows, which also stops attributing a side effect to every changed
row of a view with other keys.

**Cost.** Still inexact: a join or an aggregate with other keys than the input's. A change of another row there is a side effect
only if its column is.

**Follow-up.** An independent tester (a model, rules) found that a change of another row's key had no author. The key columns now
count as sources of a row's existence.

**Test.** `tests/engine/test_reject_rules.py::test_change_of_another_row_is_a_side_effect`
