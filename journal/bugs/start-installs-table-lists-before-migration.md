# A start installs `managed_tables` and `exempt_tables` before their migration

**Found by.** An independent tester (a model), starts and takeovers.

**State.** Partly fixed.

**Symptoms.**

1. A start refused a misspelled `DROP TABLE`, but released that table, which `managed_tables` no longer listed. The SQL port acknowledged a row
   in it, and the restore of an earlier dump lacked that row.
2. If either list names a table that a new `migration.sql` creates, a start exits with `no such table`. So does a promoted standby that has
   loaded those files before the primary ran the script, and the member then takes no writes.

**Cause.** Until the script has run, a start uses the recorded shares, but the table lists of the new files. The log does not record the lists.

**Fix.** Until then, the start also keeps the tables that are guarded. A takeover after the operator has restored the files uses the lists on
disk; see [the withdrawals of a start](start-with-migration-sends-withdrawn-rows.md).
At first it also did so if the disk had another new script. An independent tester (a model), keys and upgrades, showed that the promoted standby
then exited, or released a table. It now ignores such files (`test_takeover_ignores_the_table_lists_of_an_unloaded_script`).

A guarded table that the new files add to `exempt_tables` is kept too. An exemption is also the remedy for a table that the peer cannot manage,
so if the database does not open with those tables, it opens without them (`test_start_exempts_a_guarded_table_that_cannot_be_managed`).

**Cost.** Such a table is released after the script, as at a reload, or by the next successful reload.

**Open.** Symptom 2. No fix was built. By reading, ignoring the missing names
is not enough: the database is opened with the lists before the log shows whether the script is new, and falls back to no exempt tables.
Reloading the primary before its standbys avoids the takeover's case. After an exit, start without the name, then add it and reconfigure.

**Test.** `tests/operations/test_migration_table_lists.py`, with strict xfails for the open case at a start.
