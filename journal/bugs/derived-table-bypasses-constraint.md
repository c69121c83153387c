# A request bypassed a Datalog constraint on a derived private table

**Found by.** An independent tester (a model), core.

**Symptom.** A trigger listed closed rides in the private table `closed_ride`, and a constraint protected them. A partner could reopen
a ride if a second shared table also had its status.

**Cause.** The [fix for derived columns](derived-column-bypasses-constraint.md) reverted only the view's sources. So it accepted a
state with the old `ride` and the new `closed_ride`.

**Fix.** A source keeps its new rows in that state only if another view with a request reads it. Requests of all senders count, so that
a request may still refer to a row that another member has inserted.

**Cost.** From reading: if another share writes a request's change first, the request cannot rely on private rows that a trigger derives
in the same transaction. The test is per table, so derived rows in a table that another requested view reads still count. Speed was not measured.

**Test.** `tests/engine/test_datalog_with_other_shares.py::test_derived_private_table_does_not_hide_a_violation`

## A key update that cascades to a private table

**Found by.** An independent tester (a model), recent fixes. It is a regression of the fix above.

**Symptom.** `UPDATE driver SET id = 9` cascaded to `ride`, which two shares show, and to the private `license`. The constraint
`state(I, D, S), not license(D)` held before and after, but the write got `rule_rejected`.

**Cause.** The check compared the requested rows, which had the new key, with the old rows of `license`.

**Fix.** `rules/datalog/cascades.py` first applies other shares' key updates and their `ON UPDATE CASCADE` to the old state, in all
sources. A single share is checked on that state too. A parent that the program writes is excluded, because its key update may be the request.
That also closes a bypass that the new tests found: with a key update of a shared `area`, `cab(I, Z, S), area(Z), not v(I, Z, S)`
was evaluated on the old `cab` and the new `area`, so it let the same transaction change a protected row.

**Alternative.** Keeping only the cascaded private rows was not built. It pairs the old `ride` with the new `license`, which is that bypass.

**Cost.** One more pass over the changes of each table that such a cascade reaches, unmeasured. From reading: other foreign-key actions,
and the cascades of a parent that the program writes, are still reverted, so they can cause a rejection.

**Tests.** Those with `cascade` in their names, in the same file.
