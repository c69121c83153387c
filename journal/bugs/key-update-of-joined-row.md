# A key update separated a row from its key-joined row

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** With `cab LEFT JOIN radio ON cab_id = id` and no foreign key, a key update gave the cab a new radio row without its
private column. An inner join did so even with `ON UPDATE CASCADE`.

**Cause.** The derived key update wrote only the target table and then inserted the missing joined row. The test for private data
looked only at the table that supplies the key.

**Fix.** The derived key update moves each written table that is joined on the key. Where it cannot, as with `policy.parent =
"insert"` or a written putback, the joined table's private data causes the rejection.

**Cost.** An inner key join whose foreign key has no `ON UPDATE` action now rejects a key update, as the member's own `UPDATE`
would. Before, it left an orphan.

**Test.** `tests/engine/test_key_updates.py::test_key_update_moves_the_rows_of_a_key_join` and the next test
