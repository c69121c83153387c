# A cascade without rows lost its notification

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** A `DELETE` through the SQL port committed without the notification of a child table's statement trigger.

**Cause.** The relay looked for effects only in the tables that a statement names or changes, so it rolled the transaction
back and replayed its rows.

**Fix.** A statement trigger also counts for every table whose foreign-key actions reach it.

**Cost.** Writes to those tables commit in their own backend.

**Test.** `test_cascade_that_changes_no_row_delivers_its_notification` in `tests/frontends/postgresql_relay/test_statement_effects.py`
