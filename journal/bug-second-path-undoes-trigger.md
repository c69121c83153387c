# Input by a second path undoes a trigger's write

Fixed for updates. Found by an independent tester (a model), guards.

- **Symptom:** ab shares x; ac and bc share y and z. A trigger on x increments z at b. A write of x and y at a
  committed, but z stayed 0. In the other order of arrival, it was rejected. The side effect of a written putback
  was lost in the same way.
- **Cause:** `database/putbacks.py` paired the current row with the whole incoming row, whose unchanged z overwrote
  the trigger's value. b then withdrew the z that it had sent, and the retry committed without it.
- **Fix:** `database/retained_cells.py` finds the columns of a step's updated rows that no input changes, and that
  another share's input may write as a side effect. The putback keeps their current values. If one has changed, the
  step runs again in amendment rounds, as if `amends` listed that column. A column that the triggering share shows, or
  that the row's own putback overwrites, still needs `amends`, and is rejected without it.
- **Failed attempt:** with only that, the triangle was rejected as `non_convergent` in 4 of 6 schedules. b had already
  sent z alone, and an amender retracted only an output whose columns were a subset of another version's. It now
  retracts any output that lacks a column of another version (`list_partial_changes`).
- **Cost:** such a write takes an amendment round, often a second attempt, and has the size limit of amended writes.
  A member whose triggers or putbacks may write a shared column analyzes each incoming step, and reads each row with
  retained columns again. Neither was timed. If the origin has the same trigger and its client sets the column back, the
  receiver's trigger now wins, as it already did when the row had no other change.
- **Still open (strict xfail):** an insertion or a key update by the second path assigns all its values. A written
  `on_update` overwrites what a trigger on an earlier row of the same share wrote. From reading, nothing is retained in
  a view whose rows a view with other keys may move or replace in the same step.
- **Unchanged:** a value that the client assigns replaces the trigger's. If two members run the same trigger, the
  write can be rejected, depending on the schedule.
- **Another cause:** the rejected triangle in `tests/protocol/test_delegated_columns.py` has no side effect. Each of
  two members sends a different part of the client's row to their group.
- **Test:** `tests/protocol/test_second_path_triggers.py`. The finder's case also passes with real processes, with
  SQLite and with PostgreSQL at b.
