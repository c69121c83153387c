# Merging parents still deleted a child if the members' schemas hid the action

**Found by** an independent tester (a model), core.

**Symptom.** A [merge of parents](merged-parent-deletes-child.md) committed and deleted a child at every member, if the child was shared
through a join on a private row id, or only the receiver had `ON DELETE CASCADE`. With the join, a child that
[returned to a reused key](reused-parent-key-moves-child.md) got the wrong parent.

**Cause.** The origin's check required an action on its own foreign key, and a base reference that returned to its old value.

**Fix.** The check ignores the origin's actions. It pairs each parent that vacates a primary, referenced or shared key with the rows that take
that key. It rejects the write if a putback deletes or moves a child that the client moved within such a pair. If the origin has no foreign
key to that parent, any updated column counts as a reference.

**Cost.** Such a valid transaction must be split in two. From reading: without a foreign key, a receiver's change of an unrelated column is
rejected if the client's values in it equal those of a reused key. Speed was not measured.

The same 8,000 random key transactions ran before and after, on four seeds and three layouts, with plain SQLite as the reference.
Only the wrong commits changed their outcome:

| | Committed correctly | Rejected | Committed wrongly |
|---|---|---|---|
| Before | 7,840 | 155 | 5 |
| After | 7,840 | 160 | 0 |

**Open.** From reading: a table that references itself only at the receiver is not checked.

**Test.** `tests/protocol/test_merged_parents.py`
