# A trigger or dynamic SQL drew another member's key

**Found by** a developer (a model), sequences.

**Symptom.** 350 keys that a trigger, an `EXECUTE` command, a view or another table's default drew included a partner's key.

**Cause.** The [check of drawn keys](drawn-key-is-stored.md) followed only the words of functions that a statement names.

**Fix.** It also follows strings, views, and the triggers and defaults of managed and unmanaged tables.

**Cost.** Two or three queries per sequence for each write that names such a table, and one more catalog query for each new SQL text.
Not measured. Such a write gets 40001 or `unavailable` while another session locks the shared table.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_indirect_draws_pass_a_distant_key`, and the tests with a drawing trigger
