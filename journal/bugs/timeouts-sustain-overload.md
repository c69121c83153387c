# An overload could last for ever once writes timed out

**Found by.** Developer (a model), benchmarks on several machines; the simulator showed the lasting form

**Symptom.** Latency stayed high after a burst. In the simulator, with a member that runs 30 trial steps/s and clients that retry,
5 s at 90 writes/s left no commit in the following 50 s at 18/s.

**Cause.** Only commits lowered the admission limit, and each window of 0.1 s without one raised it. The slow member ran trials
for attempts that timed out, and the origins admitted ever more.

**Fix.** If no write committed in time during the wait of one that timed out, the limit falls to the number of writes that remain
open. Windows without a commit then do not raise it for up to 5 s.

**Cost.** After all of a peer's writes have timed out, for any cause, its limit needs a few seconds of commits to return to the
maximum.

**Left open.** The rate during an overload can be near zero with such a member. On real machines, the backlog of a burst drained,
so they did not show the lasting form.

**Failed attempt.** Without the pause in growth, five origins raised their limits faster than the member could commit.

**Test.** `tests/protocol/test_overload_recovery.py`
