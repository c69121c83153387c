# A key in a PL/pgSQL variable overwrote a partner's row

**Found by** an independent tester (a model), SQL.

**Symptom.** One statement called a function 500 times, which assigned `nextval` to a variable and upserted it. It updated the partner's
row.

**Cause.** The draw preceded the statement trigger of the inner INSERT.

**Fix.** `currval` also counts as drawn if it has changed since the first INSERT of the client's statement, unless this transaction wrote
the stored row.

**Open.** A draw before that first INSERT, or of several keys at once, is protected only by the skipping of near keys. See [drawn
keys](bug-drawn-key-is-stored.md).

**Test.** `tests/postgresql/test_drawn_keys.py::test_key_in_a_variable_passes_a_distant_key` and the expected failure after it
