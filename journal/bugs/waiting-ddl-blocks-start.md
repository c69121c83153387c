# Direct DDL that waits for a prepared transaction blocked a restart

**Found by.** An independent tester (a model), starts.

**State.** Fixed, unless the peer may not signal the DDL's session.

**Symptom.** A peer is killed after `PREPARE TRANSACTION`, and a direct `CREATE INDEX` waits for that transaction. The restart
waited behind the DDL and exited with a lock timeout. With `VACUUM FULL`, it still hung after 65 s, and so did a takeover.

**Cause.** The peer reads the catalog and compiles its rules before it resolves prepared transactions. It cannot do so earlier in
general, because their outcome may be known only to other nodes.

**Fix.** A start and a takeover first cancel the statements that wait for a table lock of the peer's own prepared transactions.
Canceling only in `take_over` did not end the hang of a takeover, which first waits for the standby's thread that compiles the rules.

**Follow-up.** The same part's next tester (a model) found that a direct transaction also blocked the start if it had run `ALTER TABLE` and then
waited for a prepared row. The peer now cancels such a wait too, if the transaction has an `ACCESS EXCLUSIVE` lock on a relation that is not
temporary. By reading, the lock remains if a savepoint follows the DDL, or if the transaction queues behind another waiter for the row.

**Cost.** The DDL fails with 57014, and must be repeated. Each opening of the database as its writer runs one more query. Unmeasured.

**Still open.** A role cannot cancel a superuser's statement, or another role's without `pg_signal_backend`. The peer then logs
`start_blocked` with the backend's process id, and stays blocked. By reading, so does DDL that begins to wait during the start,
without the log entry, and a replica that starts as a standby may be blocked before its promotion.

**Test.** `tests/operations/test_waiting_ddl.py`, with a strict xfail for a superuser. It prepares the transaction itself.
