# A child's deletion or key update was lost after its parent's key update

**Found by** an independent tester (a model), keys.

**Symptom.** One transaction changed a parent's key, and deleted or renumbered a child with that key in its own. It committed, but every
member had an extra child row. With a private column in the child, it got `putback_rejected`.

**Cause.** The receiver's `ON UPDATE CASCADE` moved the child first. The putback found no row at the old key, so it skipped the deletion
or ran the key update as an insertion.

**Fix.** If a requested child row ends at a key that no request names, the putbacks run again: such deletions first, and such key updates
last, from the cascaded key. If that row remains, a receiver whose input has no amendment rejects the write.

**Open.** If parent and child are in different groups, the deletion can be rejected. The receiver returns the move that it derives from
the parent's group alone. The origin used to insert that row, and now refuses it.

**Cost.** A step with key updates and a request for such a child computes its view changes once more, and runs twice if a row is misplaced.
Speed was not measured.

**Test.** `test_child_is_deleted_or_moved_after_a_cascade` in `tests/protocol/test_cascaded_key_shifts.py`
