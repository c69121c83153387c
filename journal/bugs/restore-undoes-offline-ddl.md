# A SQLite restore undid schema changes that were made offline

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** After a restore, a renamed table existed under both names, and its child referenced the old one. New triggers and
unique indexes were missing, and a dropped trigger was back.

**Cause.** The replay compared only the columns of the tables that both schemas had.

**Fix.** Each start records the constraints and triggers of the logged tables, and the names that have disappeared, in the
timeline history. A replay stops at a change that the database lacks. The peer then takes the snapshot of its mirror or a standby,
or exits and prints the change.

**Cost.** Each log header has those definitions, compressed. Without a snapshot, the operator repeats the change, also a dropped
table.

**Test.** `tests/operations/test_restored_definitions.py`
