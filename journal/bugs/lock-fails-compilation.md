# A brief lock made a valid share a configuration error

**Symptom.** On a busy machine, a session's `ALTER TABLE` once ended with "migration.sql was applied, but the other files were not" and a
lock timeout. The holder of that lock was not recorded.

**Cause.** Shares compile on the trial connections, whose `lock_timeout` is 3 ms, because the protocol repeats a refused trial. Nothing
repeats a compilation. Only the description of a statement was retried, for 0.2 s. The type queries had no retry, a temporary view waited for
1 s, and the check of clock literals took a lock timeout for an invalid literal. A start and an attaching worker had the same fault.

**Fix.** The trial connections have no lock or statement timeout until the shares are compiled, like the connection that reads the schema
just before. That replaces the retry.

**Not chosen.** A refusal after a longer timeout: a committed migration cannot be refused, and any refusal compiles the earlier shares,
which meet the same lock.

**Test.** `tests/backends/postgresql/test_compilation_locks.py`
