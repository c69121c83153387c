# Each insert of a new UUID scans an unrelated table

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (progress; H16; regression of 65cd1c5).

**Symptom.** At a SQLite member, an unindexed column has one upper-case UUID among 1,000,000. A transaction of the Python
client with 100 inserts into another table raises `PendingError` after 12 s. At 683fc72 it commits in 0.2 s. The manual
mentions the scan.

**Cause.** From reading: `find_stored_uuids` searches each non-canonical column once per statement, for each value that no
key holds.

**Fix.** Only the target column's unique and referenced keys are searched. The test checks which tables are read, in place of
a duration.

**Cost.** See [the open cases](uuid-and-time-keys.md).

**Test.** `tests/frontends/test_value_rewrites.py::test_new_uuids_do_not_scan_an_unrelated_table`
