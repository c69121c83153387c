# Some writes bypassed a withdrawal

**Found by.** An independent tester (a model), reconfiguration. Another, access control.

**Symptom.** Values that a member's files no longer shared reached its partner: by a delegated update, in a column with
a new type, and ahead of the flag that hid their row.

**Cause.** Delegation sent the update before any trial. A column with a new type always counted as shared. Inputs were
awaited for the proposed view, but not for the group in effect.

**Fix.** A group with a pending change takes no delegation. A retyped value must equal the new view's as a number or as
text. The group awaits the inputs of its proposed view.

**Cost.** Contended writes of a group with a pending change take turns instead. A write is refused if the new type
spells its value differently.

**Test.** `tests/protocol/test_withdrawals.py`
