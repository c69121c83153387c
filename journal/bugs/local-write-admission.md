# A slow member made its neighbor refuse local writes

**Found by.** Independent tester (a model), recorded histories; the simulator's restored check found `queue_timeout`

**Symptom.** While another member's database was slow, 132 of 208 inserts into a private table got `queue_full`.

**Cause.** Only a write whose statement template had last been local was exempt from the lowered limit and from the wait for
a free attempt. All relayed transactions without a key share one template.

**Fix.** A write beyond the limit, or a late one, runs its trial and is refused only if that changes a shared table. While 8
writes await that trial, one whose template was last shared is still refused at once, so that refusals stay cheap at a
saturated origin.

**Cost.** Many refusals now take a trial. The effect on throughput under overload is not measured.

**Test.** `tests/protocol/test_slow_member_admission.py`
