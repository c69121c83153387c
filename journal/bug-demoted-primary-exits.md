# A demoted primary exits after a refused reload

**Found by.** An independent tester (a model), standbys.

**State.** Open (progress; O2, O14). No fix was attempted.

**Symptom.** A reload refuses an edit of `peer.toml` or of a certificate. When the primary is later replaced, it exits with status 1
instead of becoming a standby.

**Cause.** A demotion executes the program again, which reads the edited files. A fix must pass the loaded configuration and
credentials to the new process.

**Test.** `tests/replication/test_failed_rotation.py`, expected to fail.
