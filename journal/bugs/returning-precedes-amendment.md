# RETURNING shows a row before its amendment (open)

**Found by** reading the manual, which has it as a limit.

**Symptom.** `UPDATE entry SET value = 120 RETURNING value` returns 120, but another member's amendment commits 100.

**Cause.** The origin keeps the results of its first trial, and later trials only replay the client's operations.

**No fix is possible in a transaction block.** The client needs the result before it sends its next statement, and the amendment depends
on the net change of all statements. Aborting each transaction whose returned value is amended would refuse it at every retry.

**Failed attempt for other requests (89480f9).** In an amended step, the origin selected the items of the clause again, by the row's key.
Plain columns were right over HTTP and in autocommit mode at a SQLite member. An independent tester (a model), cascades, then found:

- A write through a function or the member's own view stopped the origin.
- `WITH ... RETURNING`, `to_jsonb(row)` and a clause with an array kept the client's values.
- `RETURNING ride.fare + 1, fare` gave (121, 99), a row that neither version has.

The first has a small fix. The others remain for any item with a subquery, another table or an unknown function, since repeating it could
see later statements or have effects. Running the whole statements again generates other keys and times than the ones that were sent.
A client could no longer tell which version it had got, so the change is reverted. `RETURNING` always shows the client's row, as the
manual promises, and the HTTP reply's `amendments` has the final one.

**Cost.** None.

**Test.** `tests/promises/test_amended_results.py` has the crash, and an expected failure for the SQL port.

**Review.** An independent reviewer (a model) checked the argument, and agrees that a block cannot be fixed and that the result is the
promised one.
