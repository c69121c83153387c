# A delegated write was rejected before its amendment

**Found by.** The simulator (seeds 747 and 337); an independent auditor (a model) found that the reference model excused it

**Symptom.** A write that commits with an amendment was rejected while its row was hot.

**Cause.** A delegated write starts at its host. If the host refuses the client's value, it passes the row to nobody, so the
amender never sees it. From the origin, the row would have reached the amender by another path.

**Fix.** A member that has any neighbor outside the delegation's path does not accept a rejection as final, and the origin
runs the write itself. The reference model's exemption is deleted.

**Cost.** Such a rejection takes a second attempt, in the origin's own turn. Amendments are private configuration, so this
also applies to alliances without any.

**Test.** `tests/protocol/test_delegated_rejections.py`
