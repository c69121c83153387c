# One write took 1.8 s in a run without faults

**Found by.** Developer (a model), benchmarks on several machines

**Symptom.** Among 12.6 million operations, a write took 1.8 s and a read 1.5 s, in the same second. Nothing was refused or timed
out, and no later second was affected.

**Cause.** Unknown. A read needs no lock and no other member, which suggests a stall of one process or machine. In the simulator,
such a stall refuses nothing, and its backlog commits within a second.

**Fix.** None: the system recovered.

**Test.** `test_backlog_of_a_single_stall_commits_within_a_second` in `tests/protocol/test_overload_recovery.py`
