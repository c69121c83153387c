# Merging two parents deleted a child at every member

**Found by** an independent tester (a model), keys.

**Symptom.** One transaction moved the children of parent 2 to parent 1, deleted parent 2, and changed key 1 to 2. It committed, but every
member lost the former children of parent 2, with their private data.

**Cause.** After `ON UPDATE CASCADE` those children have no net change, so the receiver gets no request for them. Its deletion of parent 2
ran their `ON DELETE` action, and the origin accepted that side effect.

**Fix.** The origin rejects the write with `putback_mismatch` if a returned change deletes such a child or changes its reference.

**Open.** The write is valid, but commits only as two transactions. The net changes do not tell a receiver which children to keep, and no
change of the protocol was attempted.

**Cost.** An origin that receives updates or deletions scans its operations for each foreign key of their tables. Speed was not measured.

**Test.** `tests/protocol/test_merged_parents.py`
