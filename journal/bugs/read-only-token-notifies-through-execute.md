# A read-only token notified through a fixed `EXECUTE`

**Found by** an independent tester (a model), SQL.

**Symptom.** With a session setting, `EXECUTE 'SELECT send_ping()'` and `EXECUTE format('SELECT %I()', name)` delivered a notification.

**Cause.** Both counted as fixed commands, and the names in strings were not followed.

**Fix.** Each name in the text of a function with dynamic SQL is followed. A computed identifier before a parenthesis counts as computed
SQL.
Any other computed identifier leads to all views.

**Cost.** In a transaction that also changes its session, a read-only token can get 25006 for a function with dynamic SQL that never
notifies: if it computes a function's name, or only mentions one that notifies, or computes any identifier while some view can notify. The
peer scans each such function once more when it reads the definitions. This is from reading the change, and unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_rights.py::test_read_only_token_cannot_notify_through_a_command_string`
