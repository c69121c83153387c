# A Datalog putback moved private columns to another row

**Found by.** An independent tester (a model), core.

**Symptom.** One transaction moved a unique value from one row to another. The second row got the first one's
undeclared columns. A new row also inherited them from a deleted row whose unique value it reused.

**Cause.** Deletions and insertions were paired by the first unique index that matched, in catalog order.

**Fix.** The shared key pairs first, then the primary keys. Another unique key pairs only rows that one updated view
row shows, so the putback now receives key updates as updates. A source without either key still pairs by any unique
key.

**Failed attempt.** The first version always preferred the shared key. An independent tester (a model), SQL port and
rules, showed that it rejected a shared key that passes to another row. Pairs that one updated view row shows now come
first.

**Cost.** None measured.

**Test.** `tests/engine/test_datalog_writes.py`
