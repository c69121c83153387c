# The key trigger replaced a key from another table's default

**Found by** an independent tester (a model), SQL.

**Symptom.** Two tables used one sequence. A statement copied the private table's new keys to the shared table, where 410 became 411.

**Cause.** The search for other users of a drawn value ignored the defaults of other tables.

**Fix.** The search is deleted. Each drawn value counts, and [the statement runs again](trigger-replaces-explicit-key.md).

**Cost.** A write that draws a stored key always runs again, and an interactive one gets 40001, also where the trigger could safely
replace the key. This is from reading the change, and unmeasured.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_key_from_the_default_of_another_table_is_kept`
