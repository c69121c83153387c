# A timeout among healthy members was reported as `unavailable`

**Found by.** Two independent testers (models), recorded histories.

**Symptom.** On a saturated machine, 12 and 18 writes got `lock_holder_unresolved` outside any fault.

**Cause.** A write that timed out got that code if the holder of its lock had voted and was older than
`unreachable_timeout_ms`.

**Fix.** The code also requires an unreachable node, or that the peer is sealing the holder. Otherwise the write is
`overloaded`, like any other timeout.

**Failed attempts.** Requiring only an unreachable node reported a witness outage as `overloaded` in the test.

**Cost.** None.

**Test.** `tests/protocol/test_timeout_refusals.py`
