# An extension's compiled `IMMUTABLE` function took no lock

**Found by** reading the manual, which listed it as a limit.

**Symptom.** A transaction that read a table through such a function did not conflict with a write to that table.

**Cause.** The audit trusted the declared volatility.

**Fix.** A statement that can reach such a function by its name is audited, except for the bundled modules that run no queries.
An independent tester (a model) of the SQL port found that this list lacked `xml2`, so `xpath_string` locked whole tables. Only its
`xpath_table` is audited now, at no cost (`test_update_with_a_pure_xml2_function_locks_only_its_row`).

**Cost.** Such a statement, as with most PostGIS functions, takes the audit's round trips, and locks the tables that it scans as a whole.

**Operators and casts** run without being named. Treating them like functions would give every statement that cost. So a statement is
audited if it names their type, a column of it or a view that uses them, and it keeps its row locks. For operands of built-in types,
the symbol counts. A one-row trial that names such a column took 2.3 and 2.9 ms instead of 0.5 and 1.3 ms (two runs of 100, on a busy machine).

**The statement's own tables.** The report cannot tell an operator's scans of those, or of the tables linked by foreign keys, from the
statement's. So a statement that names an operand and has the characters of an operator's symbol, or uses a view with that operator, locks
the tables that it scans as a whole. Concurrent statements of that kind conflict. That cost was not measured.

**Open.** That omits casts and the operators of operator families, such as `=`, or nearly every statement on such a column would lock its table.
PostgreSQL's own indexes are wrong if such an operator reads a table. An operand that only `*` names is not audited.

**Test.** `tests/postgresql/test_hidden_reads.py::test_compiled_immutable_function_of_an_extension_locks_the_table_that_it_reads`, and the
tests after it
