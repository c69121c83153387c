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

**Casts and index operators.** That first omitted casts and the operators of operator families, which left a write skew. They need no
symbol: an assignment, `IN` or `ORDER BY` runs them. So a statement locks the tables that it scans if it names their type, or a column of
it together with that column's table. The operators and casts of PostGIS are exempt: in the library of version 3.3.2, the query texts
name only `spatial_ref_sys` and the tables of its long-transaction trigger.

For any other unlisted extension, an update by primary key that names such a column now conflicts with every write to its table. If the
key has that type, that is every lookup in a transaction. The throughput was not measured. The tests check the audit's scope and the
conflicts, with functions that run no query (`tests/backends/postgresql/test_known_hidden_reads.py`).

**Option rejected on reading.** Locking only if the report has more scans than the statement explains: the server can skip the
statement's own scan, and a hidden scan would then count as that one.

**Open.** An operand that only `*` names is not audited (`test_audit_covers_an_operand_that_only_a_star_selects`).

**Test.** `tests/backends/postgresql/test_hidden_reads.py::test_compiled_immutable_function_of_an_extension_locks_the_table_that_it_reads`, and the
tests after it
