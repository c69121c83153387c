# A key update across partitions deleted private data

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A PostgreSQL origin moved a row to another partition by changing its key. The receiver deleted and inserted it.

**Cause.** The server runs such an update as a deletion and an insertion, and the capture triggers reported those.

**Fix.** From version 15 on, the server also evaluates the condition of the root's update trigger for the move. That sends a
notice, on which the capture merges the two operations into one update.

**Options not taken.** Pairing each deletion with the next insertion would give private data to an unrelated row.

**Cost.** One more notice per moved row. A move is refused if a `BEFORE INSERT` trigger writes the same table in between. In a
large statement, a write of any managed table there can cause that refusal.

**Failed attempt.** The notice first had no image, so a trigger's deletion of another row was taken for the move's. An
independent tester (a model, rules) showed that.

**Test.** `tests/engine/test_key_updates.py::test_key_update_across_partitions`
