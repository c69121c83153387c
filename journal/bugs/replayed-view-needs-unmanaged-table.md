# A replayed SQLite view needed a change of an unmanaged table

**Found by.** An independent tester (a model), restores.

**Symptom.** An application renamed an unmanaged table and created a view with its former name. All standbys marked their
files as damaged, and the member refused writes for 14 s. After a restore, a view without its table made each `RENAME COLUMN`
fail.

**Cause.** A regression of the [replay of views](restore-omits-direct-views.md). The log has every view, but no change of
an unmanaged table.

**Fix.** The replay omits a view whose name an unmanaged table still has, or whose tables or columns are missing. Standbys
get it with their copy of direct changes.

**Cost.** After a restore, the operator must create such a view together with its table.

**Test.** `test_restore_omits_a_view_that_needs_a_later_unmanaged_table`
