# A resynchronization gave a deleted row's private data to an unrelated row

**Found by** an independent tester (a model), recovery and protocol.

**Symptom.** After a member's backup, key 1 became 7, that row was deleted, and a new row 7 was inserted. After the member's
resynchronization, the new row had the private columns and child rows of row 1. The same happened if key 7 became 8 before the insertion.

**Cause.** A regression of the [stored key updates](resynchronization-replaces-updated-key.md). The entry of a key outlasted its row.

**Failed attempt.** Tombstones for deleted and vacated keys. A key has one entry for all rows that had it, so a third row still inherited it.

**Fix.** The entries are now an ordered history by commit, which includes the deletions of large transactions.

**Cost.** The stored entries grow with the commits that update or delete shared keys, instead of with the distinct keys, until they
expire. A resynchronization follows its rows through each entry that its database lacks. This is from reading the change, and unmeasured.

**Tests.** `tests/protocol/test_copy_key_updates.py`
