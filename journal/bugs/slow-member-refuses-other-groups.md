# Timeouts at one member refused the writes of all groups

**Found by.** An independent tester (a model), core.

**Symptom.** While 24 clients repeated writes that timed out at a slow member, 19 of 20 writes to another group got
`queue_full`. Release 683fc72 commits all.

**Cause.** A regression of the [fix for lasting overload](timeouts-sustain-overload.md). Timeouts lower the origin's one
admission limit, and the repeated writes fill it. No other write could then supply the timely commit that raises it.

**Fix.** A write beyond the lowered limit already runs its trial. It is now admitted if no open write of the origin changes
one of its groups. An origin knows only its own groups, so writes that reach the slow member and others through one neighbor
still share a limit.

**Cost.** One more open write for each group, and a scan of the open writes for each write beyond the limit. Not measured.

**Test.** `test_timeouts_at_a_slow_member_do_not_refuse_the_writes_of_another_group`
