# A resynchronization gave a deleted row's private data to an unrelated row

**Found by** an independent tester (a model), recovery and protocol.

**Symptom.** After a member's backup, key 1 became 7, that row was deleted, and a new row 7 was inserted. After the member's
resynchronization, the new row had the private columns and child rows of row 1. The same happened if key 7 became 8 before the insertion.

**Cause.** A regression of the [stored key updates](bug-resynchronization-replaces-updated-key.md). The entry of a key outlasted its row.

**Fix.** A deletion replaces the entry of its key with a tombstone. A key update marks its old key as vacated until another key update
takes it, and the source sends no former keys for a row with a vacated key.

**Alternatives.** A tombstone for each insertion would slow a more frequent write. A digest of the row in the entry would drop the
private data of a row that is updated after its key update.

**Cost.** At each member and for each group, one stored result for each deleted row, and three instead of one for each key update.
A source makes one more lookup for each row. The effect on throughput was not measured.

**Open.** A transaction above `large_transaction_rows` stores no tombstones for its deletions. A key has one entry, so a row that is
inserted with a vacated key and then changes its key still inherits that entry.

**Tests.** `tests/protocol/test_copy_key_updates.py`, with an expected failure for the second open case.
