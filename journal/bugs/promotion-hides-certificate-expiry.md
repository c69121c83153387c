# A promoted standby reports the expiry of a certificate that it does not serve

**Found by.** An independent tester (a model), standbys.

**Symptom.** After a failed rotation and a promotion, the metric says 365 days, and the served certificate has 3.

**Cause.** The promotion read the expiry time from the edited file.

**Fix.** A replica reads it from its copy of the loaded certificate.

**Cost.** No further work; unmeasured.

**Test.** `tests/replication/test_failed_rotation.py`
