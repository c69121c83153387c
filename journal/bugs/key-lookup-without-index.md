# A migration without the key's index was over 100 times slower

**Found by** an independent tester (a model), SQL.

**Symptom.** After `DROP CONSTRAINT account_pkey`, 500 inserted rows took 11 to 18 s.

**Cause.** The trigger's lookup became a disabled sequential scan, whose cost made the server JIT-compile it for each row.

**Fix.** The trigger runs without JIT, and looks nothing up while a unique index of the column is missing.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_insert_does_not_scan_a_table_without_its_key_index`
