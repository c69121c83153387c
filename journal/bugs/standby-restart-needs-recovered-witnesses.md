# A standby's restart stopped its peer while one witness was down

**Found by** an independent tester (a model), core.

**Symptom.** One of three witnesses was down, and a machine with another witness and a standby restarted. All replicas ran again,
but the primary stayed in `standbys_unavailable` until the third witness returned.

**Cause.** The primary needs recovered witnesses to repair a restarted standby, and to drop it. Its keep-alives continued, so no
[provisional election](standbys-need-recovered-witnesses.md) began.

**Fix.** The primary steps down if, at two checks 2 s apart, it is unavailable, every standby is connected, and a majority of
unrecovered witnesses agrees on its epoch. That leads to the same state as its own restart. It stays in every other case, since
after a restart it could no longer drop a standby that is down.

**Cost.** The clients' connections close, at a peer that was already refusing them.

**Test.** `test_primary_serves_again_after_a_standby_restarts_together_with_a_witness` in `tests/replication/test_provisional_primary.py`
