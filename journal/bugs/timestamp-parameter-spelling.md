# Date and timestamp parameters compared as text in another spelling

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, `DELETE ... WHERE created_at < $1` for 11:00 also deleted 12:00 and 14:00, with psycopg, asyncpg,
node-postgres and the Python client. JDBC's `setDate` stored '2027-01-09 +00'.

**Cause.** Each decoder chose its own spelling, or kept the driver's, and SQLite compares the text.

**Fix.** The type inference also finds the column that a parameter meets, and the value is spelled like that column's first 32
values. HTTP requests name such parameters in `parameter_types`. Dates and times are parsed, and other text is refused.

**Options not taken.** A collation on the parameter is right for mixed columns too, but no index serves it, so every range query
would scan its table and lock it. Tags such as `{"$timestamp": ...}` were dropped because an older peer would store them as JSON,
while it refuses an unknown field.

**Cost.** Each execution with such a parameter takes a read on a query thread. A column of mixed formats still compares as text.

**Failed attempts.** An independent tester (a model, clients) broke the first version. One form for all uses of a parameter cut the
time off a value that also went into a date column, so each use now has its own. The fingerprint of a keyed write changed with the
column's format, so it now takes the statement as sent. A column with `Z` and optional fractions has no spelling that sorts, and a
derived table hides the column, so both get the collation after all, without an index.

**Test.** `tests/frontends/test_typed_values.py::test_each_type_keeps_its_meaning`, for seven clients at both kinds of member
