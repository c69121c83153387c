# Input by a second path undoes a trigger's write

Open. No fix was tried. Found by an independent tester (a model), guards.

- **Symptom:** ab shares x; ac and bc share y and z. A trigger on x increments z at b. A write of x and y at a
  commits, but z stays 0. Separate transactions keep the increment.
- **Cause (from reading):** `database/putbacks.py` pairs the current row with the whole incoming row, whose
  unchanged z overwrites the trigger's value.
- **Test (strict xfail):** `tests/protocol/test_second_path_triggers.py`.
