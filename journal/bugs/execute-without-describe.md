# asyncpg without a statement cache read wrong values at a SQLite member

**Found by** an independent tester (a model), clients. It is a regression of bb67c46e.

**Symptom.** With `statement_cache_size=0`, a `sum` of 7 arrived as `Decimal('0E-7')`, a float of 5 as `2.5e-323`, and an `INTEGER` column
raised `AssertionError`, also after a committed `INSERT ... RETURNING`.

**Cause.** asyncpg then describes the unnamed statement, parses it again, and executes it without Describe. Since
[statements no longer share descriptions](sql-port-stale-description.md), the second one had none. Its binary values got types that
were selected from the rows, and that the client never received.

**Fix.** An Execute of a statement that was never described uses the types that Describe would give. Each Parse still has its own description.

**Cost.** One type inference per such statement that may return rows. It is cached, but looks up the tables' columns. Not measured.
A migration between the two Parse messages can still change the types unnoticed, because the protocol does not relate them.

**Test.** `tests/frontends/test_implicit_casts.py::test_asyncpg_without_a_statement_cache_reads_the_described_types`
