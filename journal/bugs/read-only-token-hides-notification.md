# A read-only token committed a hidden notification

**Found by** an independent tester (a model), access control.

**Symptom.** `SET app.team = 'day'; SELECT run_command('NOTIFY jobs')` notified. So did a notifying function in attribute notation.

**Cause.** A transaction that changes its session commits. The check found only calls with parentheses, of functions whose text notifies.

**Fix.** Such a transaction is refused at `COMMIT` if it has the name of any function that may notify or runs computed SQL.
An `EXECUTE` of literals and quoted values does not count. A table's name leads to its `SELECT` policies. Domain constraints
apply to every query, because a parameter or an argument is converted without the domain's name.

**Alternatives.** A rollback that restores the settings cannot tell `SET` from `SET LOCAL`. Computed SQL can switch `trace_notify` off.

**Cost.** A report function with computed SQL cannot commit together with a session setting.

**Test.** `tests/frontends/postgresql_relay/test_rights.py::test_read_only_token_cannot_commit_a_hidden_notification_with_a_setting`, and the two
tests after it
