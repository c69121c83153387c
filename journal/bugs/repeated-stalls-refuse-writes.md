# Repeated stalls of a member caused refusals

**Found by.** Developer (a model), benchmarks on several machines

**Symptom.** While replicas restarted, a dispatcher stalled repeatedly for up to 460 ms, and 71 writes were refused. Later, the
p50 without faults had risen from 75 to 120 ms.

**Cause.** In the simulator, stalls of 460 ms cause `queue_full` if they are 40 ms apart, because every commit is then late and
the admission limit falls. Stalls that are 200 ms apart cause no refusal. The refusals end with the stalls. The causes of the real
stalls and of the later latency are unknown.

**Fix.** None: that is the documented response to overload.

**Test.** `test_repeated_stalls_refuse_writes_only_while_they_delay_every_commit` in `tests/protocol/test_overload_recovery.py`
