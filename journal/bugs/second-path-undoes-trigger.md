# Input by a second path undoes a trigger's write

Open. Found by an independent tester (a model), guards.

- **Symptom:** ab shares x; ac and bc share y and z. A trigger on x increments z at b. A write of x and y at a
  commits, but z stays 0. In the other order of arrival, it is rejected. The side effect of a written putback
  is lost in the same way. An independent tester (a model), cascades, found that a row that the trigger deletes is inserted again.
- **Cause:** `engine/steps/putbacks.py` pairs the current row with the whole incoming row, whose unchanged z overwrites
  the trigger's value. b then withdraws the z that it has sent, and the retry commits without it.
- **Failed attempt (165442e9, reverted):** the putback kept each column that no input changes and that another share's
  input may write, and sent its value as an amendment. At first, 4 of 6 schedules were then `non_convergent`, so an amender also
  retracted more outputs. That passed the finder's case, but the second tester showed two worse faults on both databases:
  - If another share's input puts another base row at the same view key, that row's default or private value replaced the
    client's at every member. A trigger that only reads the table sufficed. A difference from the incoming `before` row is thus no
    evidence that a trigger wrote the column.
  - Members amended rows without `amends`, also through Datalog shares, and against the client's last statement.

  Insertions, key updates and written `on_update` rules still lost the value. In a diamond, the reset was applied and then repaired.
- **Untried:** recording which operations triggers made, and rejecting a putback that overwrites one of them.
- **Test:** `tests/protocol/test_second_path_triggers.py` has three expected failures.
