# A Datalog constraint missed rows with timestamps

**Found by.** An independent tester (a model), core.

**Symptom.** A constraint joined on a `timestamptz`, `char(n)` or `inet` column declared as `string`. A violating
insert committed.

**Cause.** The check started from captured rows, whose text differs from the `CAST(column AS text)` of lookups, so no
lookup matched.

**Fix.** The server converts the captured values with the same cast.

**Cost.** One more query per changed row of a constrained source that has such a column.

**Test.** `tests/engine/test_datalog_writes.py`
