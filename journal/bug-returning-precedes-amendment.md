# RETURNING showed a row before its amendment

**Found by** reading the manual, which had it as a limit.

**Symptom.** `UPDATE entry SET value = 120 RETURNING value` returns 120, but another member's amendment commits 100.

**Cause.** The origin keeps the results of its first trial, and later trials only replay the client's operations.

**Fix.** The first trial records which operations belong to each such statement. In an amended step, the origin selects the items that read an
amended column again, by the row's key. A column that a later statement of the client changed keeps its earlier result.

**Option not taken.** Running the statements again generates other keys and times than the ones that were sent.

**Open.** A transaction block, and any session at a PostgreSQL member, runs its statement before the cascade starts.
An item with a subquery, another table or an unknown function is not repeated, because it could see later
statements or have effects. If a trigger writes further rows of the table, the clause must include the primary key.

**Cost.** One query per amended row of a statement with `RETURNING`.

**Test.** `tests/promises/test_amended_results.py`. The simulator's reference model expects the amended value.
