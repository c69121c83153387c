# A restore undid a disabled trigger, and a rename after a new enum label

**Found by.** An independent tester (a model), restores.

**Symptom.** A trigger was disabled at a stopped PostgreSQL peer. After the restore of an earlier dump it fired again. Since 36b2db78, that
included the trigger of a later partition. A rename of an enum label was undone too, if a direct `ADD VALUE` preceded it.

**Cause.** The logged definitions omitted `tgenabled`. The check of labels required every old label in the restored type.

**Fix.** A disabled trigger has the further definition `DISABLE TRIGGER name`, and so has a partition's inherited trigger whose state
differs from its parent's. A replay stops until the database has that state. The check of labels ignores those that the database lacks.

**Rejected.** Omitting disabled triggers from the definitions. By reading, the first header after an upgrade would then demand the
removal of each trigger that had always been disabled.

**Cost.** One more branch in a catalog query (unmeasured).

**Tests.** `test_replay_stops_at_the_second_offline_ddl`, `test_replay_stops_at_an_enabled_trigger` and
`test_migration_that_disables_a_trigger_needs_no_operator`
