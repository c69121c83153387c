# A query over a deleting WITH clause lost result rows

**Found by.** An independent tester (a model), recent fixes.

**Symptom.** `WITH d AS (DELETE FROM ab_account USING ... RETURNING id) SELECT DISTINCT id FROM d` with one repeated match deleted
three rows and returned two.

**Cause.** [An earlier fix](bug-repeated-match-of-a-deleted-row.md) removed result rows by the indexes of repeated writes, for any statement.

**Fix.** The SQL port corrects only a response with the command tag `DELETE`. Any other statement with a repeated match is refused.

**Cost.** Such a statement must use `EXISTS` or `DISTINCT`. Speed is unmeasured.

**Test.** `tests/sessions/test_repeated_matches.py::test_nested_deletion_with_repeated_matches_is_refused`
