# A chain of optional key joins violated its foreign keys

**Found by** an independent tester (a model), SQL and clients.

**Symptom.** With `antenna REFERENCES radio REFERENCES cab`, a write that needed both optional rows got `foreign_key_violation`.
With a computed column of the antenna, a row without a radio value got `putback_mismatch`.

**Cause.** The putback inserted the last table first. Only plain columns of that table kept the middle row.

**Fix.** The insert into an optional table follows the insert into the optional table that it references. Invertible expressions
keep the middle row too.

**Options not taken.** Reversing the order would break a chain in which the middle table references the last.

**Cost.** None.

**Test.** `tests/engine/test_key_updates.py::test_chain_of_key_joins_satisfies_its_foreign_keys`
