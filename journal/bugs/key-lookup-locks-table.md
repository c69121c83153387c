# A function that only inserted locked the whole table

**Found by** an independent tester (a model), SQL.

**Symptom.** `BEGIN; SELECT add_account()` got 40001 when a partner updated an unrelated row.

**Cause.** The audit took the key trigger's index scan and table lock for a read by the function.

**Fix.** The trigger counts its scans in a setting, which the audit subtracts. It rolls the lookup's subtransaction back to release the
lock.

**Cost.** Two subtransactions for each generated key, neither with a transaction ID.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_function_that_only_inserts_does_not_lock_the_table` and the test after it
