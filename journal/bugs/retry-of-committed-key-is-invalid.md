# The retry of a committed key is `invalid`

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers; C3, C4, H15; regression of 65cd1c5).

**Symptom.** At a SQLite member, a keyed HTTP write stores a UUID that a private table has in upper case. A partner then
shares a row with that UUID. The retry raises `InvalidError`, which means not applied, although the write is committed.

**Cause.** From reading: The router calls `bind_statements` before the lookup of the key, and `find_stored_spellings` refuses
a value with two spellings.

**Fix.** Unrelated tables are not searched. A refusal of a spelling becomes a statement that fails at execution, after the
lookup of the idempotency key.

**Cost.** The earlier statements of a refused transaction run and are rolled back.

**Test.** `tests/frontends/test_value_rewrites.py::test_retry_of_a_committed_key_ignores_later_spellings`
