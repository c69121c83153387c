# The operand check breaks an upsert on an expression index

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (progress; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, `ON CONFLICT (strftime('%s', at) / 3600)` gets 42000 although that unique index exists.

**Cause.** From reading: `_rewrite_operators` inserts `dejima_check_operand` into the conflict target.

**Fix.** A conflict target and its predicate are not rewritten.

**Cost.** None known.

**Test.** `tests/frontends/test_value_rewrites.py::test_conflict_target_matches_an_expression_index`
