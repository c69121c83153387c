# Concurrent Datalog requests were rejected at a PostgreSQL member

**Found by.** An independent tester (a model), Datalog fixes.

**Symptom.** With 8 clients, about 130 of 200 valid updates of different rows got `rule_rejected`. One client committed all.

**Cause.** Each share had one field for the request that its putback had accepted, and interleaved trials overwrote it.

**Fix.** It is a context variable, like the other state of a trial.

**Cost.** One small dictionary per step and per checked request. Unmeasured.

**Test.** `tests/engine/test_datalog_with_other_shares.py`
