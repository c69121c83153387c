# The Python client's lists and decimals changed their meaning

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** `NOT IN (:ids)` with a list of bytes deleted every row, as did tagged elements in a PostgreSQL array. A `Decimal`
limit was text, which SQLite orders above every number.

**Cause.** Elements were neither tagged by the client nor decoded in arrays, and a decimal was a plain string.

**Fix.** Elements are encoded and decoded like parameters. The client names decimals in `parameter_types`, and the peer binds them
as the SQL port does.

**Cost.** A new client needs a new peer for decimals, dates and timestamps. On PostgreSQL a `Decimal` is `numeric`, so comparing
it with a text column needs a cast.

**Test.** `tests/frontends/test_typed_values.py::test_each_type_keeps_its_meaning`, `test_client_compares_decimals_as_numbers` and
`test_tagged_element_of_a_postgresql_array_is_decoded`
