# A write to a shared table got database_busy

**Found by.** Independent tester (a model), commit protocol

**Symptom.** Of contended SQL transactions that wrote a shared table by its name, about 2% got 58000 `database_busy` without
any direct connection.

**Cause.** The putback runs in the session's backend with a trial's `lock_timeout` of 3 ms, but nothing repeated it as the
protocol repeats a trial.

**Fix.** That lock timeout is a conflict. The peer repeats a one-shot transaction, and an interactive one gets 40001.

**Cost.** A direct reader's row lock has the same result for such a statement.

**Test.** `tests/frontends/postgresql_relay/test_false_refusals.py::test_shared_table_write_that_meets_a_row_lock_is_a_conflict`
