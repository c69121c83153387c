# An invalid write of a split row got `non_convergent`

**Found by** the simulator, and then documented as a limit. **Fixed for `CHECK` and `NOT NULL`.**

**Symptom.** On 40 random cyclic layouts, 10 of 85 writes that violate one member's `CHECK` got `non_convergent`.

**Cause.** The refusing member forwards nothing, so the others keep contradicting parts of the row. Both that member and the
coordinator then reported the contradiction.

**Fix.** The member keeps its refusal, and the coordinator prefers it. All 85 get `check_violation`. The member's part alone left 9.

**Cost.** A write that cannot converge can get the code of a `CHECK` that only a part of its row violates.

**Remaining.** `reject` rules, triggers and keys can refuse just because two values arrived for one row, so their codes get no precedence.

**Test.** `tests/protocol/test_split_rows.py::test_invalid_write_of_a_split_row_gets_the_code_of_its_constraint`
