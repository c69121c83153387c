# A deletion counts and returns a shared row once per match

**Found by.** An independent tester (a model), SQL port.

**State.** Fixed (answers; H6, S2).

**Symptom.** `DELETE FROM ab_account USING closure ...` with two matches for one row reports `row_count = 2`, satisfies
`expected_row_count = 2`, and has the row twice in `RETURNING`.

**Cause.** A view's trigger fires once per match.

**Fix.** The peer keeps the first match of each row, and corrects the count and the returned rows. If the SQL port has already sent
part of the rows, or the client fetches only a part, the statement is refused and changes nothing.

**Cost.** One more pass over the statement's rows. Unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_repeated_matches.py`
