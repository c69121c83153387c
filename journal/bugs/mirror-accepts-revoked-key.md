# A mirror process accepted a revoked key

**Found by.** A review of the journal and the manual (a model). An independent tester (a model), access control,
reproduced it.

**Symptom.** After a published raise of `generation`, the holder of the old key restored the peer's private rows from
its mirror.

**Cause.** Mirror processes get no publications.

**Fix.** The mirror stores the highest generation that it has seen in a certificate of its peer, and refuses lower ones.
A peer reconnects when its own generation changes.

**Alternatives.** Letting the mirror ask the witnesses would need a new network path.

**Cost.** One reconnection to the mirror and to each standby per raised generation. The old key works at the mirror
until the peer has connected with the new one.

**Test.** `tests/operations/test_revocations.py`
