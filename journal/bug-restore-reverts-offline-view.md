# A SQLite restore reverts an offline change of a view

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** A share selects from a member's view, which gets a filter while the peer is stopped. After the restore of
an earlier backup, the peer starts with the old view and shares new rows that the filter hid.

**Cause.** `storage/table_definitions.py` records no views, so the replay neither stops nor takes the mirror's snapshot.

**Fix.** None yet.

**Test.** `test_restore_keeps_the_filter_that_a_view_got_offline` in `tests/operations/test_known_restores.py`
