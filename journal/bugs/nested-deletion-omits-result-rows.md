# A query over a deleting WITH clause lost result rows

**Found by.** An independent tester (a model), recent fixes.

**Symptom.** `WITH d AS (DELETE FROM ab_account USING ... RETURNING id) SELECT DISTINCT id FROM d` with one repeated match deleted
three rows and returned two.

**Cause.** [An earlier fix](repeated-match-of-a-deleted-row.md) removed result rows by the indexes of repeated writes, for any statement.

**Fix.** The SQL port corrects only a response with the command tag `DELETE`. Any other statement with a repeated match is refused.

**Cost.** Such a statement must use `EXISTS` or `DISTINCT`. Speed is unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_repeated_matches.py::test_nested_deletion_with_repeated_matches_is_refused`

**Open.** An independent tester (a model), clients, reported the refusal as a regression: 683fc72 deleted the rows. When the peer sees the
repeated match, the outer query has already read both rows, so accepting it would give a wrong `count(*)` or `sum`. A fix needs the view's
trigger to keep each statement's deleted keys and to skip a repeated one. That was not attempted.
`test_nested_deletion_returns_each_row_once` is an expected failure.
