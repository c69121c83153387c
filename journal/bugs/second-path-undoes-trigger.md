# Input by a second path undoes a trigger's write

Fixed by a refusal. Found by an independent tester (a model), guards.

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
- **Rejected by reading:** comparing each current row with the input's `before` row. That refuses the tester's valid case of another
  base row at the key, and a join row that moves to another parent. Refusing every base value that returns to its original would refuse
  a total that triggers lower and raise by the same amount.
- **Fix:** both kinds of evidence must agree (`engine/steps/overwrites.py`). After a step's putbacks, the operations show whether a column
  of one base row changed twice although an update keeps it, or whether a table lost more rows than were requested and then gained one.
  Only then are the putbacks undone and repeated one row at a time, and an update whose row is missing, or differs in a column that it
  keeps, fails with `putback_mismatch`. The existing retries try it again after the others, so triggers that cancel out still commit. Nothing
  is amended, so no client's value is replaced. The opposite order of arrival was already refused with that code. A member that has sent
  the trigger's value reports `non_convergent` instead.
- **Two more paths,** found by trying inputs around the first version. Amendment rounds assign only changed columns, but turned the update of a
  deleted row into an insertion. The later stage of a key shift pairs rows by key, so its inputs have no usable `before` row. Both refuse on the
  operations' evidence alone, so a key shift can also be refused where one row's column changes twice and another row keeps it.
- **By design:** an input that changes the column, or inserts the row, overwrites the trigger's value, as a later statement would. A client
  that inserts a line and then sets the order's status needs that. An update also still reinserts a row whose deletion another input requested.
- **Cost:** two passes over the operations of a step with several changes, and a second run of its putbacks after a match. A step
  with one change has none.
- **Tests:** `tests/protocol/test_second_path_triggers.py` over twelve seeds, and `tests/engine/test_overwrites.py` on both databases.
