# A SQLite block could not become read-only after a statement

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** `SET TRANSACTION READ ONLY` after a query got 25001. PostgreSQL accepts it.

**Cause.** The port refused every change of mode after the first statement.

**Fix.** It accepts this one.

**Cost.** The block keeps taking locks.

**Test.** `tests/frontends/test_value_meaning.py::test_block_becomes_read_only_after_a_statement`
