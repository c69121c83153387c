# A replay created a view of a dropped column

**Found by** an independent tester (a model), SQL and clients.

**Symptom.** An operator dropped a SQLite view directly, and a migration dropped its column. After a restore from the mirror the view
existed again, and each `ALTER TABLE ... RENAME` was refused with "error in view".

**Cause.** The [replay](migration-replay-needs-unmanaged-table.md) created each hidden view again, which SQLite does not validate.

**Fix.** A view that reads the dropped column stays dropped, as do the views that read it. The original database cannot have had
that definition, or the migration would have failed there.

**Cost.** A view that was redefined directly is missing after such a restore, with the warning `migration_statement_skipped`.
A trigger that reads the column is still created again, because dropping it could remove a check.

**Test.** `test_copy_keeps_no_view_of_a_dropped_column`
