# A resynchronization deleted the private data of a child that a cascade had moved

**Found by** an independent tester (a model), keys.

**Symptom.** After the backup, a parent's key update cascaded into a child's key, and the rest of that key changed too. The restored peer
became `ready` without the child's private data.

**Cause.** The parent's copy moved the child away from the old key of its planned update, which then ran as an insertion and a deletion.

**Fix.** The plan detects a cascade that would move such a row to a third key. The peer is fenced before any row changes, and names the keys
for the operator to update before `--match-keys`.

**Cost.** Such a resynchronization needs the operator. The plan keeps one more dictionary entry per key update. Speed was not measured.

**Test.** `tests/protocol/test_cascaded_child_keys.py`
