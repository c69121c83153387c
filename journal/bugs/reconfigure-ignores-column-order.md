# `reconfigure` ignored a new column order

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** It exited with 0 without a switch. After one peer restarted, the change stayed pending and `verify` failed.

**Cause.** Tables were compared as dictionaries, while the fingerprint includes the order.

**Fix.** The equality of shared tables includes the order.

**Cost.** None.

**Test.** `tests/operations/test_reconfiguration_reports.py`
