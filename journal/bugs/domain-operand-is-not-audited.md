# An extension operator on a domain column takes no lock

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers, narrow; B3, D5; fix d73e8dc is incomplete; no regression).

**Symptom.** At a PostgreSQL member, a compiled IMMUTABLE operator of an extension reads a table, and its operand is a column
of a domain over the operand type. Two transactions commit a write skew.

**Cause.** From reading: `_CODE_SQL` in `backends/postgresql/trials/audit.py` lists the columns of the type and of its array, but
not those of its domains.

**Fix.** It follows the types that depend on the operand type, to any depth.

**Cost.** Statements that name such a column are [audited](compiled-immutable-function-takes-no-lock.md) too. Not measured.

**Test.** `tests/frontends/test_session_isolation.py::test_operator_on_a_domain_column_locks_what_it_reads`
