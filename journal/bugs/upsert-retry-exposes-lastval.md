# A keyed retry of an upsert exposed a false `lastval`

**Found by** an independent tester (a model), SQL.

**Symptom.** After the retry, `lastval()` returned the key of no row.

**Cause.** Only a rerun with an insert ran `DISCARD SEQUENCES`, but the rerun of an upsert draws a value and updates.

**Fix.** Every rerun of a committed key runs it.

**Cost.** A keyed transaction without inserts also looks up its key once more.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_lastval_is_undefined_after_a_keyed_retry_of_an_upsert`
