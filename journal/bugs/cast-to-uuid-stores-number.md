# `CAST($1 AS UUID)` stores a number

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers, commits wrong values; S1, S17; no regression).

**Symptom.** At a SQLite member, an insert of `CAST($1 AS UUID)` commits 0 in place of the UUID, while `$1::uuid` works. The
manual says that statements are in SQLite's dialect.

**Cause.** From reading: The port translates only `::` casts of parameters, and SQLite gives the type name UUID numeric
affinity.

**Fix.** The port translates this cast of a parameter or a literal like `::uuid`. Any other cast to a UUID, date, time,
timestamp or JSON type in a client's statement is refused, also over HTTP. `CAST(at AS DATE) - 1` gave 2025.

**Cost.** One more tokenization of each new statement that contains `cast`, not measured. A cast of a number to such a type is
refused too, although it changed nothing. Views, triggers and rules keep SQLite's cast.

**Test.** `tests/frontends/test_value_rewrites.py::test_cast_to_uuid_keeps_the_value`, `test_cast_that_would_yield_a_number_is_refused`
