# An idle primary started no provisional election

**Found by.** A developer (a model), standbys, in the simulator.

**Symptom.** A standby restarted while the witnesses could not recover. An idle primary kept its role, so the next write waited for the
whole election.

**Cause.** The primary gave way only once it was unavailable, which takes an unanswered round. An idle primary starts none.

**Fix.** It also gives way if a required standby is connected but still waits for the validation of the epoch. The other conditions
and the delay are unchanged.

**Cost.** The primary restarts in that state even without traffic. The time is unmeasured.

**Test.** `test_replicas_agree_although_a_running_witness_missed_the_last_change[other-True]`
