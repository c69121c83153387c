# With `CACHE`, an upsert was refused at each retry

**Found by** an independent tester (a model), SQL.

**Symptom.** An upsert of `nextval` and of another session's key always got 40001.

**Cause.** All keys between the session's `currval` and the sequence's last value counted as drawn.

**Fix.** The range of drawn values has the direction of the sequence. For a cached value it begins after the earlier `currval`.

**Cost.** One more comparison for each inserted row in the key trigger, whose setting now also has the sequence's start and increment.
This is from reading the change, and unmeasured.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_upsert_updates_a_key_from_the_cache_of_another_session`
