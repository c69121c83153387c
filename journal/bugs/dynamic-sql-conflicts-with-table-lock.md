# Dynamic SQL fails while an unrelated shared table is locked

**Found by.** An independent tester (a model), recent fixes.

**Symptom.** During `REINDEX` of a shared table, a read-only block that called a function with `EXECUTE` got 40001.
A private write with such a trigger was `unavailable`.

**Cause.** [Any dynamic SQL counts as calling `nextval`](computed-command-draws-stored-key.md), and the check reads the locked table.

**Fix.** A read-only block skips the check, because the server refuses `nextval` there.

**Cost.** One `SHOW` per checked statement in a transaction block. Unmeasured.

**Open.** Outside a read-only block, the statement still fails until the lock ends. No fix was tried. The check stays, because without
it a client can get another member's key, which is worse than a retryable error.

**Test.** In `tests/backends/postgresql/test_drawn_keys.py`: `test_dynamic_sql_in_a_read_only_block_ignores_a_table_lock`, and the expected
failure `test_dynamic_sql_in_a_writable_block_ignores_a_table_lock`
