# A keyed retry read a key that was never committed

**Found by** an independent tester (a model), SQL and clients.

**Symptom.** In or after the retry of a committed INSERT, `currval` and `lastval` returned a key without a row, and `COMMIT` succeeded.

**Cause.** Only the results of writes were compared with the first run, and a rollback keeps a session's sequence state.

**Fix.** The result of a statement that reaches either function, also through a view or another function, is compared too.
A repeated key runs `DISCARD SEQUENCES`.

**Cost.** A keyed transaction looks up its key once more.

**Test.** `tests/backends/postgresql/test_sequence_keys.py`: the tests of keyed retries
