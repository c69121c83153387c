# A resynchronization replaced a row whose key had changed

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A shared key changed after a member's backup. The member's resynchronization deleted the old row with its private
columns and the private rows that referenced it, and inserted a new one.

**Cause.** A copy compares rows by key, and no member kept which old key had become which new one.

**Fix.** Each member stores the key updates and deletions of each shared commit as one result under its transaction id. Before it changes
any row, a resynchronizing peer gets those of each group, and follows its rows through the ones that its database lacks. It repeats a
key update whose new key is free. If that is refused, the old row stays and the peer is fenced. If a row's key now belongs to another row
that would inherit its private data, the peer is fenced until its operator passes `--match-keys`.

Each base row that a resynchronization deletes or updates is first synced to `replaced-rows.jsonl`, which the command names.

**Alternatives.** Refusing every deletion beside an insertion would stop most ordinary resynchronizations. Pairing rows with equal
other columns gives private data to unrelated rows ([key-updates.md](../key-updates.md)). So did
[one entry for each key](resynchronization-follows-stale-key.md). Replaying swaps and reused keys unasked is unsafe, because a
database also lacks the entries from before its own join.

**Cost.** One stored result for each shared commit with a deletion or key update. A resynchronization takes up to three more rounds, and
its source scans its results once for each group. It can need the operator where it formerly converged. Throughput was not measured.

**Limit.** The entries expire with idempotency results, because a key must meet the deadline of an erasure, and a neighbor has none from
before its join. No member then knows the update, so the peer [asks its operator](incomplete-key-history.md).

**Tests.** `tests/protocol/test_copy_key_updates.py`, `tests/operations/test_recovery.py`
