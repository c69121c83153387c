# A standby took over with a removed token

**Found by.** A review of the journal and the manual (a model). An independent tester (a model), access control,
reproduced it.

**Symptom.** The primary removed a token, and the standby then got an unrelated edit. It counted as current, took over
and accepted the token.

**Cause.** One digest cannot tell a rolling update from a stale file, and it omitted nodes and generations.

**Fix.** Each replica records a digest of every token, node key, group and share that it has had. The primary sends
those that it has removed, and a standby that has one is `outdated`. The primary reports a reload only after its
reachable standbys have that list.

**Alternatives.** Requiring equal digests would leave a peer without a successor during every rolling update.

**Cost.** 8 bytes in each keep-alive per removed item. A standby that gets a change later than the primary cannot take
over meanwhile.

**Test.** `tests/operations/test_revocations.py`
