# A promoted standby exits after a failed reload

**Found by.** An independent tester (a model), clients and connectors.

**State.** Fixed (progress; O2, F1, X10).

**Symptom.** The client certificate is new and its key is not. The standby logs `reload_failed` and stays in sync, but exits with
status 1 at its promotion.

**Cause.** Promotion read the files again in three functions: for the client ports, for the workers, and to prepare the undoing of
a refused reload. The last one also read the node's own certificate.

**Fix.** A replica keeps a copy of the client certificate and key in memory, as the worker pool did, and starts its ports from it.
A refused reload restores the loaded credentials.

**Cost.** One file descriptor per distinct client certificate at a standby, and two more loads of it per reload. Unmeasured.

**Test.** `tests/replication/test_failed_rotation.py`
