# A lookup of a PostgreSQL real found no row

**Found by.** Independent tester (a model), SQL

**Symptom.** A view over a keyless table with a `real`, or grouped by one, missed the change of a row with 0.1. A deferred unique
key accepted a duplicate of it.

**Cause.** The value came back as a `numeric` parameter, and the server compared the two in double precision, where they differ.

**Fix.** Key lookups, row lookups, deferred checks and derived putbacks cast such a parameter to `real`.

**Cost.** None measured.

**Test.** `tests/engine/test_equal_copies.py::test_row_with_a_real_value_is_found_in_a_join` and the next two tests
