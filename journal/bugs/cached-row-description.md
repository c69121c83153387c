# JDBC read wrong numbers from a prepared statement

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** From the sixth run at a SQLite member, 4 was read as 0 and 5000000000 as 1.

**Cause.** The driver stops asking for a description and switches to binary. The peer then encoded by types that it had inferred
but never sent.

**Fix.** Rows without a description conform to the last one that the connection got for the statement. A named statement reports
an integer beyond 32 bits as `bigint` at once.

**Cost.** A later value that does not fit that description fails with 42804.

**Test.** `tests/frontends/test_typed_values.py::test_jdbc_reads_rows_in_the_types_of_its_first_description`
