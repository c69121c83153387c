# A standby expired keys while no primary ran

**Found by.** Independent tester (a model), standbys

**Symptom.** After an outage longer than the retention, a client's retry applied a shared write twice.

**Cause.** The standby continued the primary's retention clock by itself.

**Fix.** That clock stops 2 s after the primary's last keep-alive.

**Cost.** None measured.

**Test.** `tests/replication/test_outages.py::test_standby_keeps_a_key_while_no_primary_runs`
