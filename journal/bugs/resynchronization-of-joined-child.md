# A resynchronization deleted the private data of a child whose joined parent had a new key

**Found by** an independent tester (a model), core.

**Symptom.** Stops were shared under (ride number, n) through a join on a private row id. After the backup, a stop and its ride were
renumbered. The restored peer became `ready` without the stop's private note.

**Cause.** The [check for displaced keys](resynchronization-of-cascaded-child.md) knew only `ON UPDATE CASCADE`. After the ride's
update, the stop had no row under its old key, so it was deleted and reinserted.

**Fix.** A view also counts as a parent if the base columns of its key are a proper subset of those of the child's key. The peer is
fenced before any row changes, and names the keys. A key update of the parent alone still needs no operator.

**Cost.** The operator must repeat such updates and use `--match-keys`.

**Test.** `tests/protocol/test_cascaded_child_keys.py`
