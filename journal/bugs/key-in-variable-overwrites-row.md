# A key in a PL/pgSQL variable overwrote a partner's row

**Found by** an independent tester (a model), SQL.

**Symptom.** One statement called a function 500 times, which assigned `nextval` to a variable and upserted it. It updated the partner's
row.

**Cause.** The draw preceded the statement trigger of the inner INSERT.

**Fix.** `currval` also counts as drawn if it has changed since the first INSERT of the client's statement, unless this transaction wrote
the stored row.
A call of a function that leads to `nextval` also gets the [check of drawn keys](drawn-key-is-stored.md), which covers
several keys at once.

**Cost.** Two or three more queries for each such call and sequence. Not measured.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_key_in_a_variable_passes_a_distant_key` and the two tests after it
