# A key update bypassed a reject rule

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** `SET id = 2, fare = 1` passed the rule `new.fare < old.fare`, although the receiver updated the row in place.

**Cause.** Rules saw only the deletion and the insertion, each of which has one row.

**Fix.** Rules of both timings also see the update, with the old and the new row. Where one row takes the key of another, they no
longer see two unrelated rows as one update.

**Options not taken.** Showing only the update would let key updates pass rules that reject them today as deletions or insertions.

**Cost.** A rule is evaluated three times for a key update.

**Test.** `tests/engine/test_reject_rules.py::test_rule_sees_both_rows_of_a_key_update`
