# After timeouts, the writes of a hot row were refused for minutes

**Found by.** An independent tester (a model), core.

**Symptom.** One burst of 300 writes timed out during a pause of 0.55 s. 63 s later, 213 of 300 still got `queue_full`.
Release 683fc72 commits all.

**Cause.** A regression of the [fix for lasting overload](timeouts-sustain-overload.md). The timeouts of queued writes
lowered the admission limit, but their commits did not raise it.

**Fix.** In a window without other commits, each queued commit raises the limit by one.

**Cost.** None. The limit doubles with each burst, so the first few after the timeouts are still partly refused.

**Test.** `test_bursts_on_a_hot_row_are_admitted_soon_after_one_has_timed_out`
