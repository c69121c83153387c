# An outdated witness prevented a provisional election

**Found by.** An independent tester (a model), core, from reading. It was reproduced in the simulator only.

**Symptom.** A witness was cut off during a change of the replicas. Later a second witness stopped, and the third restarted together
with a standby. The peer served nothing until the second returned.

**Cause.** The election needs equal values at the witnesses, and nothing updated a running one. A witness that restarts is not
affected: it copies the value even from one that is recovering.

**Fix.** The primary repeats the request that chose the last value, until each witness has answered it. That is only a duplicate
message. Accepting unequal values was rejected, because the latest one may never have been chosen.

**Cost.** One message to an absent witness every 2 s, and one with each other request. The time is unmeasured.

**Open.** The witness stays outdated if the primary stops before it is reachable again, and no ordinary election follows. New transactions
must commit after a witness restarts while another is down, but in the simulator a write does not commit 60 s later.
`test_replicas_agree_if_all_restart_together_with_a_witness` has this as an expected failure, and passes without the partition.

**Tests.** `test_replicas_agree_although_a_running_witness_missed_the_last_change`, and its counterpart with a restarted witness
