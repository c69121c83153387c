# A resynchronization did not notice that a key update had expired

**Found by** a reviewer (a model) of the tests, for a database without a commit, and by a developer (a model), for a raised retention.

**Symptom.** The peer became ready, with a row's private data only in `replaced-rows.jsonl`, or attached to the next row with its old key.

**Cause.** The [check of the key history](incomplete-key-history.md) inferred expiries from the present `idempotency_retention_seconds`.
It dated a database without a commit by its first start, which for a restored one is the start that only reports `fenced`.

**Fix.** Each deletion of expired results stores its cutoff time in the same transaction, and the source sends that with its key history.
If the database's last commit is older, a differing table with private data needs `--match-keys`. A database without a commit precedes
every expiry, join and log loss, and the source's upgrade.

**Alternatives.** The cutoff does not replace the check of the backup's age, nor would the time of the last expired key update.
A backup can lack a commit that its neighbor stored before the backup's last one, and members' timestamps for one commit differ.
So a recent backup of a long-idle peer still needs `--match-keys`, and the check of a database with commits still relies on two clocks.

**Cost.** One metadata row is written per expiry step that deletes results. `KeyHistory` has an optional new field. Speed was not measured.

**Tests.** `tests/protocol/test_copy_key_updates.py`, `tests/operations/test_recovery.py`
