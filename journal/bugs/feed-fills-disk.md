# The change feed could fill the database's disk

**Found by** reading the manual.

**Symptom.** The feed grows with the write rate for `feed_retention_seconds`. A full disk stops the member's writes.

**Cause.** Only age limited the feed.

**Fix.** On SQLite, each expiry step adds the disk's free bytes and the file's free pages. Below 1 GiB, it deletes the oldest
entries, but none of the last ten minutes, so that a small disk still has a usable feed. Idempotency results stay. The same code
runs for a standby's file and a mirror's snapshot.

**Cost.** One `statvfs` per step. A consumer that is far behind can get `cursor_expired` within the retention.

**Open.** PostgreSQL has no function for free disk space. A fixed size limit would end the promised retention on servers that
have the space, so that case stays an expected failure in `tests/engine/test_known_storage.py`.

**Test.** `tests/engine/test_feed_space.py`

**Review.** An independent reviewer (a model) checked the argument for PostgreSQL, and agrees.
