# An invalid write of a split row got `non_convergent`

**Found by** the simulator, and then documented as a limit.

**Symptom.** On 40 random cyclic layouts, 10 of 85 writes that violate one member's `CHECK` got `non_convergent`.

**Cause.** The refusing member forwards nothing, so the others keep contradicting parts of the row. Both that member and the
coordinator then reported the contradiction.

**Fix.** The member keeps its refusal, and the coordinator prefers it. All 85 get `check_violation`. The member's part alone left 9.

A rule, a trigger or a key can refuse just because two values arrived for one row. Its refusal counts if the trial of a single delta
gets it too. The member already runs those trials in its search for alternatives. A trigger, a foreign key and a `reject` rule each
get their own code in 85 of 85 writes.

**Failed attempt.** Requiring the same refusal from the trial of all deltas left 11 of 85 wrong for a `reject` rule, which sees only
the last value.

**Cost.** A write that cannot converge can get the code of a rule or a constraint that only a part of its row violates.

**Test.** `tests/protocol/test_split_rows.py::test_invalid_write_of_a_split_row_gets_the_code_of_its_constraint`
