# A quotient's fraction was stored in an integer column

**Found by** an independent tester (a model), clients. For divisions, it is a regression of 65cd1c52.

**Symptom.** At a SQLite member, SQLAlchemy's `cents * 110 / 100` stored 1101.1 in a `BIGINT` column. Each later SQL-port read of that
value failed with 42804. A shared column rejected the write. `cents * 0.5` and `cents * rate` did the same.

**Cause.** PostgreSQL's assignment cast rounds. SQLite's integer affinity keeps a fraction.

**Fix.** `emulation/assignments.py` wraps a fractional expression for an integer column in a rounding function, in `SET`, `VALUES`
and upserts. For `INSERT ... SELECT`, an outer query rounds. Over HTTP, only a statement that divides with a decimal parameter is rewritten.

**Failed attempt.** Source spans on the assigned nodes were lost when a call such as `abs(...)` was replaced for type inference, so
its fraction stayed. The parent node keeps them.

**Cost.** A write with an operator and a fractional parameter, literal, cast or column is parsed once more, with a cache by its text.
On a loaded machine, an `INSERT` of 3,000 rows took 3.8 to 4.5 s with `2.5*2` in each row, and 1.0 to 1.7 s with `2.5`, which needs no
rewrite (three runs). A decimal result within two units in the last place of a tie counts as that tie.

**Without arithmetic.** A literal or a column (`SET cents = 1.5`) was first left unchanged, to avoid that parse for every bulk `INSERT`
with a fraction. A scan of the tokens now pairs each value with its column, and the statement is parsed only if an integer column gets more than
an integer, NULL or a parameter. The scan takes 50 to 54 ms of CPU time for 3,000 rows with `2.5`, 37 to 46 µs for a short `UPDATE` with a
fraction, and 15 µs without one (three runs), once per prepared statement. A parameter's description tells whether an integer column receives it.

**Subqueries and strings.** The columns of a `VALUES` subquery have no types, so any fraction in one rounds each such column, which leaves integers as they are.
The rounding function refuses the text of a fraction, as PostgreSQL does. One check in the capture hook would have covered every form, but also HTTP statements and triggers, for which a fraction is valid.

**Test.** `tests/frontends/test_implicit_casts.py::test_update_rounds_for_an_integer_column` and the two tests after it

**Regression.** Found by an independent tester (a model), clients. An `INSERT` without a column list stored 11.0 for 10.75 in a REAL
column after a generated INTEGER column. The implicit column list now omits generated columns, as SQLite does. The cost, one pass over
the tables' columns per rewrite, is unmeasured. Test: `test_implicit_column_list_omits_generated_columns`.
