# An update that matches a shared row twice duplicates it

**Found by.** An independent tester (a model), clients and connectors, saw the refusal. The fixer (a model) found the duplicate.

**State.** Fixed by a refusal (answers; S2).

**Symptom.** `UPDATE ab_item ... FROM source` with two matches for a row fails with "two rows have the same key". If the matches
assign different keys, it commits two rows in place of one. A table applies one arbitrary match.

**Cause.** A view's trigger fires once per match.

**Fix.** Such an update gets `duplicate_key` with its cause, and changes nothing.

**Cost.** One more pass over the statement's rows. Unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_repeated_matches.py`

**Rejected.** Applying the first match: the database has by then counted and returned the others as written.
