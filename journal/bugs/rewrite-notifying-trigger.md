# A type change was refused on a table with a notifying trigger

**Found by.** An independent tester (a model), SQL port.

**Symptom.** `ALTER COLUMN TYPE` failed with 0A000, although it fires no trigger. The word `notify` in a comment of the
trigger function sufficed.

**Cause.** The copy of a rewritten table was recorded as row images, so the table counted as written. The search for
notifications read the function's source with its comments.

**Fix.** The copy is recorded as one statement, without images. The search skips comments, unless the source has a
backslash or a dollar quote.

**Failed attempt.** Matching a trigger's events against the recorded writes changed nothing: the session already
refuses DDL together with any write of a table whose trigger may notify, as it did at 683fc72.

**Cost.** None known.

**Test.** `tests/frontends/postgresql_relay/test_table_rewrites.py::test_ddl_is_accepted_if_no_trigger_notifies`
