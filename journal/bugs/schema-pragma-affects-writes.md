# A pragma of schema.sql affected later writes

**Found by.** A developer (a model), migrations, by reading.

**Symptom.** With `ignore_check_constraints`, `case_sensitive_like` or `query_only` in `schema.sql`, the new database skipped
checks, matched other rows or did not open.

**Cause.** The script ran on the connection of trials and applies.

**Fix.** It now ends as a migration does: those pragmas are restored, and temporary objects are dropped. Other pragmas stay
permitted, since no replay runs this script.

**Cost.** None.

**Test.** `test_pragma_of_the_initial_schema_does_not_affect_writes`
