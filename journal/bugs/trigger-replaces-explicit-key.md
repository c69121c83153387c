# The key trigger replaced an explicit key

**Found by** an independent tester (a model), SQL.

**Symptom.** With the key `(member, id)`, an upsert of `('b', DEFAULT), ('a', 1)` left `('a', 1)` unchanged and inserted `('a', 2)`.

**Cause.** The trigger took a stored key that equals `currval` for the result of that row's default.

**Fix.** The trigger never changes a row. If a stored key is among the values that the statement has drawn, it advances the sequence until
256 values are free and raises 40001. A one-shot transaction runs again, over HTTP up to 1,024 times. A transaction that has restarted the
sequence is not checked, because its rollback would undo the advance.

**Alternatives.** Statement triggers alone see neither the other columns of a composite key nor the rows that `ON CONFLICT` omits.

**Cost.** An interactive transaction that reaches a stored key gets 40001. An explicit key that equals a drawn value causes a needless rerun
and a gap in the sequence. A transaction that itself calls `setval` to return to stored keys can get 40001 at each attempt.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_explicit_key_that_equals_a_drawn_value_is_kept` and
`test_statement_passes_many_separate_keys`
