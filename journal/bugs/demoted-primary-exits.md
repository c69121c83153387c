# A demoted primary exited after a refused reload

**Found by.** An independent tester (a model), standbys.

**State.** Fixed (progress; O2, O14).

**Symptom.** A reload refused an edit of `peer.toml` or of a certificate. When the primary was later replaced, it exited with status 1
instead of becoming a standby. Refused files that could be parsed took effect instead.

**Cause.** A demotion executes the program again, which read the edited files. So does the loss of a PostgreSQL connection.

**Fix.** If its last reload was refused, or its files do not load, the peer passes its loaded configuration, certificates and keys to
the new process in an unlinked file of `/dev/shm`. Any other restart reads the files, so a pending reload still takes effect.

From reading, a promotion also derived the idempotency secret from the edited key file, so that a later resynchronization would
need `--lost-secret`. It now uses the loaded key. Retries at that primary were not affected: a test of one passed without the change.

**Cost.** Such a restart loads the files once more before it executes the program. Unmeasured.

**Test.** `tests/replication/test_failed_rotation.py`
