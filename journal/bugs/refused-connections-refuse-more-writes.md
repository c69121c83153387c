# More writes were refused once a lost machine refused connections

**Found by.** Developer (a model), benchmarks on several machines

**Symptom.** 52% of shared writes were refused while a machine was silent, and 90% once its address refused connections. The
refusals ended when its nodes were ready.

**Cause.** Unknown. In the simulator, with a peer and a witness lost, both cases refuse exactly the writes that need the peer. The
simulator has no mirror processes and no cost for reconnecting, so it rules out neither.

**Fix.** None.

**Test.** `test_lost_machine_refuses_only_the_writes_that_need_it` in `tests/protocol/test_overload_recovery.py`
