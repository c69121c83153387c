# A timestamp parameter was compared as text in a sampled format

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, `=` missed rows and `DELETE ... WHERE pickup > $1` deleted an earlier one, in three cases that 683fc72
answered correctly: SQLAlchemy's flush of several objects, rows that 683fc72 had added to a column in SQLite's format, and JDBC's first batch in an empty table.

**Cause.** The parameter was spelled like the column's first 32 values, and then compared as text. Each case gave the column a second spelling.
683fc72 also compared text, but in the one spelling in which it stored a driver's parameters.

**Fix.** Every comparison uses the collation `dejima_timestamp`. `timestamp_ranges.py` adds a range of texts that the comparison implies, so that an index still
serves it. A parameter in a derived table is stored in the format of the column that receives a column of that name.

**Cost.** Medians of 7 statements through psycopg on 100,000 rows, one run each, on 8 cores with a load of about 28:

| Statement | Before | After, one row per 10 minutes | After, one row per second |
|---|---|---|---|
| `at = $1` with an index | 1 to 2 ms | 29 ms | 69 ms |
| `at = $1` without an index | 53 to 72 ms | 63 ms | 74 ms |
| `at < $1 ORDER BY at DESC LIMIT 1` | 5 to 17 ms | 19 ms | 34 ms |
| `count(*)` of `at > $1`, 70,000 matches | 19 to 25 ms | 734 ms | 738 ms |
| `UPDATE ... WHERE at = $1` | 12 to 23 ms | 32 ms | 75 ms |

The lock analysis takes no key from an operand with a collation, so a write that selects its rows only by a timestamp locks the table.

**Failed attempts.** With the range of dates alone, a lookup among rows one second apart took 1,325 ms, so `unixepoch` filters the range.
A range that ends two days after the parameter would miss `20270108` and `2027-W01-5`, which are valid timestamps.

**Not fixed.** `ORDER BY`, `min`, `max`, joins and unique keys compare a column of several formats as text. They have no parameter to carry the collation, and
a sort by it could use no index. That was not attempted.

**Test.** `tests/api/test_parameter_comparisons.py`, with `test_timestamps_of_several_formats_are_sorted_by_value` as an expected failure
