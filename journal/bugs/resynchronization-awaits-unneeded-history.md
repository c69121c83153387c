# A resynchronization without private data waited for a key history

**Found by.** The test suite.

**Symptom.** A peer with an empty database copied no row from a member that had joined late, while the older member was down.

**Cause.** A regression of the check of key histories. A late member was passed over even if no table had private data.

**Fix.** The peer looks for another source only once it finds such a table.

**Cost.** None.

**Test.** `test_member_that_joined_after_a_keyed_write_is_not_enough`
