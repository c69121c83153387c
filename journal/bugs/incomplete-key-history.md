# A resynchronization trusted an incomplete key history

**Found by** a developer (a model), as a limit of the [key history](resynchronization-replaces-updated-key.md).
An independent tester (a model), operator's tools, found that the peer asked a late joiner although another member had the history.

**Symptom.** A key changed after a backup, and its entry then expired, or the source joined later. The peer became ready, with the
row's private data only in `replaced-rows.jsonl`, or attached to the next row with that key.

**Cause.** The peer took a history without an entry as proof that no key had changed.

**Fix.** The source reports when it joined or lost its log, and its current time. If it joined or lost its log after the database's last
commit, the peer asks the other members. If no history reaches back to that commit, and a non-empty table with private data differs,
the peer changes no row and stays fenced until its operator passes `--match-keys`.

That needed the true time of the last commit. It was computed with the clock offset of the latest start, so a start that only
reported `fenced` moved it to the present, and `dejima peer resynchronize` printed too short an interval of lost writes. The database
now keeps the offset of its last commit.

Earlier releases stored no key history, and all members upgrade together. So the database also keeps its position at the upgrade,
and no history covers a backup without a later commit.

**Alternatives.** Entries that never expire would break the deadline of an erasure. Requiring an entry for each row that the source lacks
needs no clock, but misses a reused key.

**Limit.** The check compares two machines' system times, so it is only as exact as they are. The source also
[records its expiries](expired-key-update-unnoticed.md). The case of the idle peer below has an expected failure in
`tests/protocol/test_known_key_history_limits.py`.

**Cost.** Such a backup needs `--match-keys` even if no key has changed, also if it is recent but its peer had been idle. The peer waits
for an unreachable member that may have the whole history. The stored timelines and the log's identity have optional new fields.
Speed was not measured.

**Tests.** `tests/protocol/test_copy_key_updates.py`, `tests/operations/test_recovery.py`, `tests/operations/test_upgrade.py`.
The former expected failure required the private
data under the new key, which no member knows. Its replacement requires the refusal and unchanged rows.
