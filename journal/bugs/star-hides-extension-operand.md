# A `*` hid an extension's operand from the audit

**Symptom.** A compiled `IMMUTABLE` cast or operator locked nothing that it read if its operand came from `*` under an alias. That permits write skew.

**Cause.** The audit selects statements by the names of such columns.

**Fix.** `*` and `TABLE` count as naming every column of the statement's tables. Only tables with such an extension's type pay for that.

**Test.** `tests/backends/postgresql/test_known_hidden_reads.py::test_audit_covers_an_operand_that_only_a_star_selects`
