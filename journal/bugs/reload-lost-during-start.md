# A reload was lost during a start or a promotion

**Found by.** An independent tester (a model), access control. Another, standbys.

**Symptom.** A removed token still committed writes. During a promotion, `reconfigure` had exited with 0.

**Cause.** A starting node ignored SIGHUP. A promoted standby read its launch before it waited for its second log copy.

**Fix.** SIGHUP is blocked until the node handles it. The peer reads its launch after each wait, and reloads at the end
if it has changed again.

**Alternatives.** Deferring the reload until the promotion ends could block it, because it may need a new address or
certificate.

**Cost.** None.

**Test.** `tests/operations/test_revocations.py`
