# A resynchronization replaced a row whose key had changed

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A shared key changed after a member's backup. The member's resynchronization deleted the old row with its private
columns and the private rows that referenced it, and inserted a new one.

**Cause.** A copy compares rows by key, and no member kept which old key had become which new one.

**Fix.** Each member stores the marker of each key update with its commit, as a result under the new key. The source of a
resynchronization sends each row with its earlier keys that no row has now. If the receiver has one of those, and its share has
private data, it runs the key update. If that is refused, the old row stays and the peer is fenced with both keys in the reason.
It is also fenced if two rows have had the same old key.

**Alternatives.** Refusing every deletion beside an insertion would stop most ordinary resynchronizations. Pairing rows with equal
other columns gives private data to unrelated rows ([key-updates.md](key-updates.md)).

**Cost.** One stored result for each key update and group at each member, and one lookup for each row that a source sends. Each vote
scans its changes for markers. A resynchronization that formerly converged by replacing such a row can now stay fenced.

**Open.** The entries expire with idempotency results, because a key is a row value and must meet the deadline of an erasure. A
transaction stores at most 50,000. A key that is used again overwrites or ends the chain. Following that needs the whole ordered
history, and the backup's point in it, which a restored database does not know for its neighbors' positions.

**Tests.** `tests/protocol/test_copy_key_updates.py`, with expected failures for keys that are used again.
