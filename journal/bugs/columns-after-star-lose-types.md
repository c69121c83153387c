# Computed columns beside `*` had wrong types

**Found by.** An independent tester (a model), SQL.

**Symptom.** At a SQLite member, asyncpg got `'1'` for `RETURNING *, a > 0`, and `'2'` for `SELECT *, a + 1`.

**Cause.** The inference counted `*` as one column.

**Fix.** It expands `*` first.

**Cost.** A client that relied on the text now gets a number or a boolean. Time not measured.

**Test.** `tests/frontends/test_value_rewrites.py::test_columns_after_a_star_keep_their_types`
