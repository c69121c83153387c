# A SQLite column whose first timestamp was incoming got two formats

**Found by** reading the manual, which listed it as a limit. **Partly fixed** as below. The rest is [now refused](../timestamp-formats.md).

**Symptom.** A `DATETIME` column without a default got `2027-01-08T10:00:00+00:00` from another member, and then
`2027-01-08 18:00:00` from `datetime()`. Queries of the base table misordered the rows.

**Cause.** Such a column got the canonical format, which neither SQLite's functions nor the member's other columns used.

**Fix.** It gets the format of the member's other shared timestamp columns.

**Cost.** An application that writes `datetime()` into such a column, and has no shared timestamp yet, must store one value
first or give the column such a default.

**Remaining.** A member that has shown no format can still choose another one later. No spelling of the first value suits both
`WHERE at > datetime('now')` and `WHERE at > '2027-01-08T09:00'`, and the peer cannot know which query will come.

| Option | Why it is wrong |
|---|---|
| Infer SQLite's format from the type `DATETIME` | It [deleted rows](declared-type-selects-timestamp-format.md) of applications that use ISO 8601. |
| Convert the member's text to the column's format | A query for the text that the member has just written finds nothing. |
| Convert the column when the member first writes | A one-row write would update every row, including some that the member wrote in the old format. Earlier queries stay wrong. |
| Refuse the second format | SQLite accepts it, and applications that mix a default with their own text would stop. |

**Failed attempts.** Both conversions were tried as triggers, with an incoming 10:00 and a local 18:00. Each corrects the order, and
makes a query return a further wrong row. After converting the member's text, `at = datetime('... 18:00')` finds nothing, and
`at > datetime('... 20:00')` also returns 18:00. After converting the column, `at < '...T09:00:00+00:00'` also returns 10:00.

**Test.** `tests/backends/sqlite/test_timestamp_formats.py`

**Review.** An independent reviewer (a model) checked the argument, and agrees that no spelling suits every later query.
