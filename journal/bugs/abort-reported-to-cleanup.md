# An abort went to a command whose errors drivers discard

**Found by.** An independent tester (a model), applications on the SQL port.

**Symptom.** The peer aborted a transaction that blocked a partner. Django's `atomic()` returned normally and ran
`on_commit`, but its write was gone.

**Cause.** The relay reported an abort once, to whatever command came next. Drivers discard errors of `CLOSE` and `ROLLBACK
TO`, and `COMMIT` then had the tag `ROLLBACK` and no error.

**Fix.** An aborted transaction behaves like one that the server has marked for a serialization failure. `CLOSE`,
`DEALLOCATE`, `RELEASE` and `ROLLBACK TO` succeed, the next other statement fails, and so does `COMMIT`.

**Alternatives.** Failing only `COMMIT` in addition is not enough: after a failed `ROLLBACK TO`, Django sends `ROLLBACK` and
raises nothing.

**Failed attempt.** `COMMIT` first raised 40001 even after a statement had reported the abort. That broke programs that handle
the error and then leave psycopg's `with connect()`. It now answers `ROLLBACK` there, as the server does.

**Cost.** After a `ROLLBACK TO`, `COMMIT` raises 40001 even if an earlier statement has reported the abort.

**Test.** `tests/frontends/postgresql_relay/test_aborts.py`
