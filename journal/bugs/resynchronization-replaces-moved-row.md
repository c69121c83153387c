# A resynchronization replaced a row that moved between groups

**Found by** an independent tester (a model), recovery and protocol.

**Symptom.** After a member's backup, an update moves a row from the view of one group to that of another. With
`policy.delete = "remove"`, the resynchronization deletes and inserts the row. Its private columns and the private rows that cascade
from it are gone, and the peer becomes ready.

**Cause.** Groups are copied one at a time. `describe_lost_row` checks only the views that show the row before the deletion, not
those whose source has its key.

**Fix.** If several groups differ, the first rounds delete nothing. If an insertion is refused, and another view shows its key although
that view's source lacks it, the peer updates that row. It tries the old view's update putback, and then assigns the columns that the
two insert putbacks fill differently. It commits the update only if the new view then shows the row and no base row is deleted.

**Cost.** Up to two more passes over the key ranges that differ, and up to five more trials for each refused insertion.

**Limit.** If both views hide the filter column and the old one rejects deletions, the peer stays fenced. If the groups use different keys,
the row is replaced, and its private data is only in `replaced-rows.jsonl`. No fix for that was tried. No member records which two keys
belong together, so a refusal would have to cover any deletion from one such view beside any insertion into the other.

**Tests.** `tests/protocol/test_copy_key_updates.py`, `tests/operations/test_recovery.py`

## An insertion that no constraint refuses

**Found by** an independent reviewer (a model), in the simulator.

**Symptom.** With `PRIMARY KEY (driver_id, id)` and views with the key `id`, the moved row still lost its private columns.

**Cause.** Only a refused insertion started the search for a move.

**Fix.** If a changed view with private data has the key of another view, and no unique index covers that key, a read-only round
precedes the copy. If the first view loses a key that the other gains, the peer changes no row and stays fenced until `--match-keys`.
It cannot repeat the move, because an unrelated deletion and insertion look the same.

**Cost.** For such schemas, one more pass over the differing ranges, and memory for each deleted or inserted key. Speed was not measured.

**Test.** `tests/protocol/test_copy_row_moves.py`, which also has the expected failure for different keys.
