# An extension's compiled `IMMUTABLE` function took no lock

**Found by** reading the manual, which listed it as a limit.

**Symptom.** A transaction that read a table through such a function did not conflict with a write to that table.

**Cause.** The audit trusted the declared volatility.

**Fix.** A statement that can reach such a function by its name is audited, except for the bundled modules that run no queries.

**Cost.** Such a statement, as with most PostGIS functions, takes the audit's round trips, and locks the tables that it scans as a whole.

**Open.** Operators and casts stay exempt. They run without being named, so installing such an extension would give every statement
that cost. PostgreSQL's own indexes and plans are also wrong for an immutable operator that reads a table.

**Test.** `tests/postgresql/test_hidden_reads.py::test_compiled_immutable_function_of_an_extension_locks_the_table_that_it_reads`, and the
test after it, with an expected failure
