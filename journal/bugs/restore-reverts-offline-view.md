# A SQLite restore reverts an offline change of a view

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** A share selects from a member's view, which gets a filter while the peer is stopped. After the restore of
an earlier backup, the peer starts with the old view and shares new rows that the filter hid.

**Cause.** `storage/table_definitions.py` records no views, so the replay neither stops nor takes the mirror's snapshot.

**Fix.** Each start records the SQL of every view and of its triggers. A replay first stopped at a view that lacked a
recorded change, and now [repeats that change](restore-omits-direct-views.md).

**Cost.** Each log header has the compressed SQL of the views.

**Test.** `test_restore_keeps_the_new_filter_of_a_view` in
`tests/operations/test_restored_replacements.py`
