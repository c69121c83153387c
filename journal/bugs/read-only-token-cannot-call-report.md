# A read-only token could not call a report function

**Found by** an independent tester (a model), SQL.

**Symptom.** A function with computed SQL got 25006 if it also had `SET LOCAL`, or "set" in a comment.

**Cause.** Each such word counted as a change of the session.

**Fix.** Only a word that can begin a statement counts, also in a string. Comments, `SET LOCAL` and `set_config(..., true)` do not.

**Cost.** A longer pattern, and one more pass over the words of each function and view when the peer reads their definitions. Statements
do no more work. This is from reading the change, and unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_rights.py::test_read_only_token_can_combine_local_settings_and_computed_sql`
