# A derived putback lacked a cast

**Found by.** Independent tester (a model), schemas

**Symptom.** A PostgreSQL `inet`, `interval`, `time` or array that was shared as text failed `dejima check`, as did a `smallint`
flag shared as a boolean.

**Cause.** Only an enum got a cast where the view shows the bare column.

**Fix.** Every type to which the server does not assign the shared type gets one.

**Cost.** None measured.

**Test.** `tests/engine/test_equal_copies.py::test_derived_putback_converts_to_the_type_of_the_column`
