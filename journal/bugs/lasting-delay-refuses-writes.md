# A lasting delay kept the admission limit at its minimum

**Found by.** Developer (a model), history checker; again by an independent tester (a model), recorded histories

**Symptom.** On a saturated machine, 10 to 35% of 100 writes/s got `queue_full` for 60 s after a fault. In the simulator, syncs of
up to 0.25 s made a peer refuse 391 of 500 writes 20 s later, although nothing queued.

**Cause.** Any latency of 0.25 s above the fastest commit counted as the peer's own queue. At a low rate, that base latency
followed a slower system by 0.4 ms per second, and 8 open writes of 0.8 s allow 10 per second.

**Fix.** A delay that persists for 2 s at a limit near the minimum is added to the base latency, with a margin for jitter, up to
1.5 s. It is forgotten 5 s after it ends.

**Cost.** The delay may be a queue of other origins' writes. A long overload can therefore have up to 1.5 s more latency.

**Left open.** If every commit is over 1.75 s late, the limit stays at its minimum. The history run of 200 faults was not
repeated.

**Failed attempt.** Adding only the measured delay, up to 1 s, still failed the test.

**Test.** `tests/protocol/test_overload_recovery.py`, `tests/protocol/test_admission.py`
