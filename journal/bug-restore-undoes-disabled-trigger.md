# A restore undoes a disabled trigger, and a rename after a new enum label

**Found by.** An independent tester (a model), restores.

**Symptom.** A trigger was disabled at a stopped PostgreSQL peer. After the restore of an earlier dump it fires again. Since 36b2db78, that
includes the trigger of a later partition. A rename of an enum label is undone too, if a direct `ADD VALUE` preceded it.

**Cause.** The logged definitions omit `tgenabled`. The check of labels requires every old label in the restored type.

**Open.** No fix was tried. Candidates are to omit disabled triggers from the definitions, and to compare only the labels that the dump has.

**Test.** `test_replay_stops_at_offline_ddl_after_a_new_label` is an expected failure.
