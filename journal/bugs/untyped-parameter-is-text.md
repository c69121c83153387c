# An untyped parameter was bound as text

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** With node-postgres at a SQLite member, `CASE WHEN $1` was false for `true`, and a comparison with `unixepoch()` or a
row matched all rows or none. `$1::numeric` with an integer closed the connection. A CASE with 1,000 parameters ignored the
timeout.

**Cause.** The inference lacked those contexts and fell back to text. A cast skipped the description that binding asserted. Each
parameter of a CASE annotated the whole expression again.

**Fix.** The inference covers conditions, simple CASE, rows, set operations and SQLite's numeric functions, and caches each node's
type. A number or a boolean that meets a computed value of unknown type is refused with the cast to add.

**Cost.** `doc ->> 'zip' = $1` needs `$1::text` for a text of digits.

**Test.** `tests/frontends/test_typed_values.py::test_parameter_takes_the_type_of_its_context` and the next test
