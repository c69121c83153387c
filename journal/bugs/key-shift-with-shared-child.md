# A key shift was rejected if a shared child had that key in its own

**Found by** an independent tester (a model), core.

**Symptom.** Two members shared a parent and a child with `ON UPDATE CASCADE`. A shift of the parent's keys got `putback_mismatch` or
`foreign_key_violation`. A fuzzer had 35 rejections in 520 valid writes, six of which commit at 683fc72.

**Cause.** Only views with a common table were ordered. The child's moves ran after the cascade and moved its rows again, or, with `amends`,
before the new parent keys existed.

**Fix.** If the parent's key updates account for all of the child's, the child's deletions run first, then the parent's changes, and then
whatever the child still lacks. The result is checked as before. The fuzzer now has 4 rejections, which 683fc72 does not commit correctly either.

**Open.** Those four are shifts in a table that references itself, where a later move cascades into a reference that an earlier one has set.

**Cost.** Such a shift looks up each changed child row once more. Speed was not measured.

**Test.** `tests/protocol/test_cascaded_key_shifts.py`
