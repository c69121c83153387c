# A key update of a shared table lost its marker in a transaction block

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** An origin with a written putback ran `UPDATE pool_ride SET id = 2` in a block on the SQL port. The receiver deleted
and inserted. The same happened to a large statement, and when a change returned to the origin.

**Cause.** The origin's putback ran a deletion and an insertion, and only the trial of the statement knew that they belonged
together. All three paths replay the operations instead.

**Fix.** A revision carries the markers with the replay (`replaced_keys`), and a large statement runs undivided. A block refuses
the statement with `unsupported_key_update`. A derived putback now runs `SET id = id + 1` as updates, which need no extra marker.

**Options not taken.** A marker among the operations would reach the log and every replayer, and would have to follow savepoints
in both kinds of session.

**Cost.** In a block, such an origin has to update the base table.

**Test.** `tests/promises/test_key_updates.py::test_key_update_that_the_origin_runs_as_a_replacement`
