# `CAST($1 AS UUID)` stores a number

**Found by.** An independent tester (a model), SQL values.

**State.** Partly fixed (answers, commits wrong values; S1, S17; no regression).

**Symptom.** At a SQLite member, an insert of `CAST($1 AS UUID)` commits 0 in place of the UUID, while `$1::uuid` works. The
manual says that statements are in SQLite's dialect.

**Cause.** From reading: The port translates only `::` casts of parameters, and SQLite gives the type name UUID numeric
affinity.

**Fix.** The port translates this cast of a parameter or a literal like `::uuid`. Still open: the cast of another expression,
and any such cast over HTTP (`test_cast_of_a_column_to_uuid_keeps_the_value_or_is_refused`).

**Cost.** None known.

**Test.** `tests/api/test_value_rewrites.py::test_cast_to_uuid_keeps_the_value`
