# asyncpg reads `SELECT $1::int` as text

Found by a developer (a model), SQLite parameter types.

- **Symptom:** at a SQLite member, asyncpg gets `'1'` for `$1::int`, `$1::bigint` and `$1::bool` in a select list. psycopg gets the
  integer, and so does asyncpg with `CAST($1 AS INTEGER)` or `$1::int + 1`.
- **Cause, from reading:** the translation removes a parameter's `::` cast, and Describe then infers no type for that column.
- **Fix:** a result column that is only a parameter gets the type of that parameter after its cast.
- **Test:** `test_selected_parameter_has_the_type_of_its_cast` in `tests/frontends/test_parameter_values.py`
