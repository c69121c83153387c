# A retry with a committed key got a false answer

**Found by.** Independent testers (models), SQL port of PostgreSQL members and applications on it.

**Symptom.** Unchanged retries got `idempotency_key_reused` or 23505: of a contended write on another session, with generated
savepoint names, of `COPY`, and of long pipelines. Another retry succeeded and lost its `SET`.

**Cause.** The hot-row path and the backend store different digests. The digest had the name in `ROLLBACK TO`. Responses were
dropped once the client had received one. A retry's transaction was always rolled back.

**Fix.** A key that a trial has committed is answered by that path in any session. The digest has the savepoint's number. An
autocommit transaction keeps up to 512 KiB of responses, and one that could not run again looks up its key before the first
write. A one-shot retry commits its settings and `LISTEN`; any other loss of a session effect gives 08007 with
`status=committed`.

A function counts as having such an effect if its text has `LISTEN`, or a `SET` or `set_config` that is not local.

**Cost.** A transaction with `ROLLBACK TO` that committed under the previous release has another digest, so its retry is
refused and not applied.

**Test.** `tests/frontends/postgresql_relay/test_retries.py`
