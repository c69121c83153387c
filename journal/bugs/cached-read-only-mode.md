# A session stays read-only after the server is writable again

**Found by.** An independent tester (a model), clients and connectors.

**State.** Fixed (loss; B1, D12, C19).

**Symptom.** A client runs its first block while the server has `default_transaction_read_only = on`. After a reload turns that
off, its autocommit writes to a shared table are [acknowledged and lost](discarded-shared-table-write.md), and those to base tables get 42501.

**Cause.** `SessionState` cached the access mode until the client changed a setting. A reload is no command of the client.

**Fix.** A read-only mode that the transaction did not name is cached only until that transaction ends. A stale read-write mode
only takes needless locks, because the server refuses the write.

**Cost.** One more round trip per transaction that is read-only by default, with a read-write token. Unmeasured.

**Test.** `tests/backends/postgresql/test_read_only_period.py`

**Rejected.** Keying the cache by the reported parameter: the server reports a reloaded value only after the next command.
