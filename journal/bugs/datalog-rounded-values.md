# A Datalog putback stored rounded and truncated values

**Found by.** An independent tester (a model), core.

**Symptom.** On PostgreSQL, 'north' was stored as 'nor' in a private `char(3)` column, and 1.26 as 1.3.

**Cause.** Parameters were cast to the column's type. Only the view's columns were compared afterwards.

**Fix.** Before a write, the server compares each value with its cast, for every type that can lose digits or
characters. Reading the row back was not used, because it would also reject the changes of triggers.

**Cost.** One more query per written value of such a type. A rule that relied on rounding is rejected.

**Test.** `tests/engine/test_datalog_writes.py`
