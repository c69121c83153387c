# A timestamp parameter is compared as text in a sampled format

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, `=` missed rows and `DELETE ... WHERE pickup > $1` deleted an earlier one, in three cases that 683fc72
answered correctly: SQLAlchemy's flush of several objects, JDBC's first batch in an empty table, and rows that 683fc72 had added to a column in SQLite's format.

**Cause.** The parameter is spelled like the column's first 32 values, and then compared as text. Each case gave the column a second spelling.
683fc72 also compared text, but in the one spelling in which it stored a driver's parameters.

**Fix of the first two.** A parameter in a derived table is stored in the format of the column that receives a column of that name. In a
column without a format, a parameter's fraction has six digits or none, which one format can spell.

**Cost.** One more pass over a statement's columns at its description (unmeasured). Such a column no longer has the driver's own fraction.

**Failed attempt (75c8a089, undone).** Every comparison used the collation `dejima_timestamp`, with an implied range of dates for the index.
On 100,000 rows and a busy machine, an indexed lookup took 29 to 69 ms instead of 1 to 2 ms. An independent tester (a model), SQLite values, then showed:

- SQLite gives a `CASE` the collation of its condition, so a `DELETE` compared decimals as text and removed the wrong shared row.
- An `UPDATE` of 3 of 1,000,000 rows timed out instead of taking 0.19 s.
- Rewriting a statement with 300 timestamps made the member unreachable.
- Writes to different timestamp keys conflicted, because the lock analysis takes no key from an operand with a collation.

**Later.** A column [must have one format](../timestamp-formats.md). One that an earlier release left with several is still sorted as text, until its
conversion. A derived timestamp that `*` stores gets its column's format only if the `SELECT` has no further clause. From reading, the
collation still leaks from a `CASE` over a column without a known format.

**Test.** `tests/frontends/test_parameter_comparisons.py`
