# Dependent chunks sent rows that a later input hides

Found by an independent tester (a model), core protocol.

One statement gave 4,200 rows a confidential note and hid them. A SQLite relay got the note directly and the flag by a longer path.
If the relay had a trigger that counts updates, its receiver got all 4,200 notes, with default settings and no fault.

The counter makes the chunks depend on each other, so they run serially. That path merged only the `side_effects` of the chunks'
results, and dropped `awaited_groups` and `completing_groups`, so nothing was withheld or deferred.

`PackedEffects.add_step` now merges a chunk's result for all three kinds of large trial. The serial path also dropped
`constrained_groups`, without effect, because it does not run Datalog shares. It never gets `replaced_keys` or statement results.

Cost: such a relay now waits for its other input, as it does for a small transaction. No attempt failed.

Test: `test_dependent_chunks_await_the_flag` in `tests/protocol/test_late_inputs.py`.
