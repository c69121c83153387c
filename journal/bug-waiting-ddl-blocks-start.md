# Direct DDL that waits for a prepared transaction blocks a restart

Open. No fix was tried. Found by an independent tester (a model), starts.

- **Symptom:** a peer is killed after `PREPARE TRANSACTION`, and a direct `CREATE INDEX` waits for that
  transaction. The restart waits behind the DDL and exits with a lock timeout. With `VACUUM FULL`, the tester's
  restart still hung after 65 s.
- **Cause (from reading):** `server/peer_storage.py` reads the catalog and compiles the rules before the rollback.
- **Test (strict xfail):** `tests/operations/test_waiting_ddl.py`, for `CREATE INDEX` only. It stops the peer and
  prepares the transaction itself.
