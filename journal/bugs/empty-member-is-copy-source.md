# A new group copied from its empty member

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** One member was empty, and the other had all rows and `replace_rows`. All rows were deleted, and
`reconfigure` exited with 0.

**Cause.** An offer said only that its sender takes rows, so the name decided between the two.

**Fix.** Offers say whether the copy is empty or partial, and such a member ranks last as a source.

**Alternatives.** Ranking by emptiness alone would make a half-filled member the source after its first chunk.

**Cost.** Two more fields in an offer.

**Test.** `tests/protocol/test_joins.py`
