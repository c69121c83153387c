# SQLite's SQL port described statements by an earlier schema

**Found by.** Independent tester (a model), clients

**Symptom.** After a migration, new connections got values under the old column names, and '00123' was stored as '123'.

**Cause.** All connections shared prepared statements, with their first description.

**Fix.** Connections share only the translation. Type inference is cached by the columns of the statement and of its tables. A statement whose
result columns were renamed or reordered since its description gets 0A000.

**Cost.** Each Parse with unspecified parameter types looks up those columns again.

**Test.** `tests/operations/test_migrated_clients.py::test_sql_port_describes_statements_by_the_migrated_schema`
