# The capture trigger prevented DDL that drops a sequence

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** `DROP IDENTITY`, which Django's `AlterField` sends, and dropping a serial column failed with 2BP01.

**Cause.** The condition of the INSERT trigger named the sequence by a `regclass` constant, which is a dependency.

**Fix.** The condition resolves the name with `to_regclass` at run time, as the peer's other uses of sequences do.

**Cost.** One name lookup per inserted row and sequence. The first start replaces the triggers if a managed table has a
sequence. The lookup by name [missed a renamed sequence](renamed-sequence-is-not-logged.md).

**Test.** `tests/frontends/postgresql_relay/test_ordinary_ddl.py`: `test_column_loses_its_sequence`.
