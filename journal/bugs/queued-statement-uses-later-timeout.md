# A queued SQLite statement used the timeouts of a later SET

**Found by** an independent tester (a model), clients, by reading. An independent reviewer (a model) reproduced it.

**Symptom.** `BEGIN; SET lock_timeout = 20; UPDATE ...; SET lock_timeout = 0` in one query string got 40001 after 5 s instead of 55P03.
`statement_timeout` had the same fault, and a later `SET` could also make an earlier statement fail.

**Cause.** `SET` runs at once, while statements are queued until the client needs their results. They read the settings when they ran.

**Fix.** A statement takes both timeouts when it is queued. A one-shot transaction has the longest `statement_timeout` of its statements.

**Cost.** Two settings are parsed for each queued statement. Speed was not measured.

**Test.** `test_later_set_does_not_change_the_timeouts_of_a_statement` in `tests/frontends/test_sqlite_sessions.py`
