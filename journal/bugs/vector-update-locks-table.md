# With pgvector, an update by primary key locked its whole table

**Found by** an independent tester (a model), SQL port. It is a regression of b9449e7.

**Symptom.** `SET embedding = '[1,1]', version = version + 1` made a transaction on another row wait.

**Cause.** Once a statement names a column of an extension's type, the [audit](compiled-immutable-function-takes-no-lock.md) takes
each `+` for that extension's operator, which might read the table.

**Fix.** pgvector is listed among the extensions that run no queries. Its library imports no `SPI_` symbol.

**Open.** An unlisted extension with a compiled `+`, `-`, `*` or `||` still causes these waits, because the audit resolves no operand
types. Undoing b9449e7 would permit a write skew again, which is worse.

**Cost.** None.

**Test.** `tests/backends/postgresql/test_hidden_reads.py::test_integer_addition_beside_an_extensions_column_locks_only_its_row`, whose second
case is an expected failure
