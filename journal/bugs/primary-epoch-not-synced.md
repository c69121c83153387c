# The epoch of a replica's last promotion was not synced

**Found by.** An independent tester (a model), core, from reading. No power loss was run.

**Symptom.** After a power loss, `primary_epoch` could be empty or old. Offline commands would then select another replica's
directory, and a provisional election could miss that the witnesses had lost a promotion.

**Cause.** The file was overwritten in place, without a sync.

**Fix.** It is replaced atomically and durably before the replica acts as the primary.

**Cost.** Two syncs per promotion. The time is unmeasured.

**Test.** `test_primary_epoch_is_durable`
