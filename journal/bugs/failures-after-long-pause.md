# Writes failed over 5 s after a paused member returned

**Found by.** Developer (a model), benchmarks on several machines

**Symptom.** From 5 s after a 30 s pause of a dispatcher, 0.9% of the writes that needed it failed, in two of three runs.

**Cause.** Unknown, and not reproduced. No such write failed at 2,500/s on one machine, in three runs each of 683fc72 and 3225e61,
nor in the simulator with clients that retry.

**Fix.** None.

**Test.** `test_no_write_fails_from_five_seconds_after_a_long_pause` in `tests/protocol/test_overload_recovery.py`
