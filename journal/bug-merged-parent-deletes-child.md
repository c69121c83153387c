# Merging two parents deleted a child at every member

**Found by** an independent tester (a model), keys.

**Symptom.** One transaction moved the children of parent 2 to parent 1, deleted parent 2, and changed key 1 to 2. It committed, but every
member lost the former children of parent 2, with their private data.

**Cause.** After `ON UPDATE CASCADE` those children have no net change, so the receiver gets no request for them. Its deletion of parent 2
ran their `ON DELETE` action, and the origin accepted that side effect.

**Test.** `tests/protocol/test_merged_parents.py`
