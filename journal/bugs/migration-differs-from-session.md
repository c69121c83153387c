# A transaction with DDL committed other effects than its session saw

**Found by.** Independent tester (a model), SQL relay

**Symptom.** Rows got other serial keys than the session had copied into a child table. Type changes used the peer's settings. `setval(..., false)`, DDL
in a function, a temporary table and a notification were lost. A concurrent write to an unmanaged row was overwritten.

**Cause.** The session's script had the DDL's text but not its rows, five settings, and only called sequences. It deleted rows by key. Statements after the
first DDL were not audited.

**Fix.** The session records the tables that DDL rewrites, the values of added defaults, 15 settings and the whole state of sequences. A statement
that writes the catalogs or may notify is refused. A DELETE of unmanaged rows must find each image unchanged, or the commit gets 40001.
A write between the check and the apply could then make a logged migration fail. So the peer locks the unmanaged tables that it changes,
runs the script once more, and applies it in that transaction (`reservation.py`). A lock of the checking process could not be handed
to the applying connection, because a waiting writer would come first.

**Cost.** Two more round trips per statement. Writes to those unmanaged tables wait until the apply. A write to a table with a notifying trigger is refused after DDL even if the trigger would not fire.

**Test.** `tests/frontends/postgresql_relay/test_migration_effects.py`
