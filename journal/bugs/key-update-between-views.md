# A key update between two filtered views lost the receiver's private data

**Found by** an independent tester (a model), cascades. It also occurs at 683fc72.
An independent tester (a model), core, found it behind a relay, at a member without a filter or a policy (test case `merging_relay`).

**Symptom.** Two shared tables show `WHERE y = 0` and `WHERE y = 1`, with `policy.delete = "remove"`. After `SET id = 9, y = 1`, the
receiver's row had NULL in its private column, or the value of the key's previous row.

**Cause.** One view had a deletion and the other an insertion, and neither had a marker.

**Fix.** The deletion keeps a reuse marker, which names only the old key. A member with private data rejects the write if another
of its inputs adds a row to that base table, unless a third view moves the row or `policy.key_update` is `replace`. A relay forwards the
marker. Such a third view now also runs first; before, the write was rejected if the deletion arrived first.

**Alternatives.** A marker with both keys would let the receiver move the row, but discloses a key outside the view. Marking only where
the sender has both views misses a receiver whose two views come from different relays.

**Cost.** One marker for each row that a key update takes out of a view, from which the group learns that the key has changed. Such an update is also
rejected beside an unrelated insertion in the other view. If a large one changes several tables of a group, or has dependent chunks,
the receiver holds it in memory, up to `max_transaction_bytes`. Speed was not measured.

**Tests.** `tests/protocol/test_key_departures.py`, `tests/engine/test_key_shift_order.py`
