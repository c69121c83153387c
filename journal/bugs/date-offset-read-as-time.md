# The offset of a date was read as its time of day

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** JDBC's `setDate` sends '2027-01-09 +09'. Against a SQLite member's TIMESTAMPTZ column, it meant 09:00 UTC, 18 hours
late, so `DELETE ... < ?` deleted later rows. Release 683fc72 did not do that.

**Cause.** The conversion removed the space before an offset, and `datetime.fromisoformat` accepts any character after the date
as the separator of a time.

**Fix.** A date with an offset is midnight at that offset, also in a shared column. A type without a zone ignores the offset.

**Test.** `tests/frontends/test_value_meaning.py::test_jdbc_date_is_midnight_in_its_zone` and the next test

**Cost.** None beyond one more pattern match for each such value.
