# A condition was a bigint, and NaN was stored as NULL

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** With node-postgres at a SQLite member, a false `SELECT EXISTS (...)` was the truthy string "0". A NaN parameter
committed NULL.

**Cause.** A computed column had the type of its values, and that driver reads `bigint` as a string. SQLite binds NaN as NULL.

**Fix.** A result column that is a condition is `boolean`. A float parameter that is NaN is refused.

**Cost.** A statement whose result columns contain a comparison or a logical operator is parsed once more.

**Second fix.** A condition that passed through a view, a derived table, CASE, COALESCE or NULLIF was still a `bigint`. The type
resolver now follows these. That parses such a statement in the event loop, if a computed column has only 0, 1 or NULL.
It is skipped beyond 8,192 characters, or if a reconfiguration has begun since the statement ran.
The column then stays a `bigint` unless the driver describes the statement first.

**Test.** `tests/frontends/test_value_meaning.py::test_condition_is_a_boolean_column`, `test_nan_is_not_stored_as_null`, and
`test_nested_condition_is_a_boolean_column`
