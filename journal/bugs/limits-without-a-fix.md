# Limits that have a test but no fix

Found by reading the manual and the journal. The files `tests/*/test_known_*.py` have an expected failure for each, whose
`reason` names the cause. No fix of the following was built; these are the results of reading the code.

| Limit | Why a small change does not remove it |
|---|---|
| A receiver gets a row that an amendment then hides | A member needs the row to amend it. If each of two receivers can hide it from the other, one must get it first. With one amender, the sender would need that member's private `amends`, and a round trip before its other deltas. |
| An incoming update terminates a direct reader with a row lock | A test in the trial would still miss a lock that the reader takes between the vote and the apply. It would also have to lock the row, and so contend with the peer's own applies, which cached rows exist to avoid. |
| Every member learns a write's origin | `dejima_origin()` and `reject` rules depend on that name. |
| A direct read of an old database lacks writes | No process of the peer runs between the restore and the read. A power loss alone no longer causes this: the simulated peer syncs its database before the reply. |
| A split row gets `non_convergent` | The search is bounded ([hints.md](../hints.md)). A row constraint now [keeps its code](split-row-hides-constraint.md). An independent tester (a model), core, found a triangle that rejects an update of two columns, as 683fc72 does: two members each receive one column and share both. No order of whole rows works there, so a fix would have to merge deltas by column, which was not tried. It has an expected failure in `tests/protocol/test_delegated_columns.py`. |

**Review.** An independent reviewer (a model) checked the arguments, and agrees for two amenders, the row lock, the origin and the
direct read.
