# JDBC split a batch that returns generated keys

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, a keyed autocommit batch of three INSERTs was three transactions, and its retry applied two again.

**Cause.** The port described every column with size -1. JDBC sends Sync after each statement whose result has no size limit.

**Fix.** Types of fixed size report PostgreSQL's sizes.

**Test.** `tests/frontends/test_value_meaning.py::test_keyed_jdbc_batch_with_generated_keys_applies_once`

**Cost.** None. Only a field of the row description changes.
