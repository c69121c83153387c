# A claim with ORDER BY took a row that its transaction had used before

**Found by.** The differential generator, in its large writes and claims

**Symptom.** In a block at a SQLite member, `SELECT ... ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` returned row 10 instead of row 1
if an earlier statement had read, inserted or updated row 10. No other transaction was running. A repeated trial of a one-shot
transaction or a putback could do the same, on both databases.

**Cause.** A repeated trial must claim the rows whose changes it has sent, so a claim first searched among all keys that its
transaction held. Those include the keys of other statements.

**Fix.** A trial reports the keys that its claims took. A claim with `ORDER BY` prefers only those of the attempt's last valid trial.
A statement of a block has none. Without `ORDER BY`, any matching row is right, so that claim still prefers held rows.

**Options not taken.** Preferring nothing changes the row after each abort of an earlier claim, when its changes are already sent.
Subtracting the locks of the trial's earlier statements also removes a row that was rightly first.

**Cost.** One list of keys per trial with a claim. After a stale trial, such a claim searches its range again.

**Test.** `tests/promises/test_claims.py`, `test_claim_with_an_order_ignores_a_row_that_another_statement_has_locked`
