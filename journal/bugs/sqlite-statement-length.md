# A SQLite member's SQL port ran statements over 1 MiB

**Found by.** A developer (a model), comparing the manual with the product.

**Symptom.** A statement with a long literal ran at a SQLite member, and got the documented 54000 at a PostgreSQL member.

**Cause.** The length was checked only after the port had translated the statement, which replaces literals with parameters.

**Fix.** The port checks the client's text of each statement, in both query protocols.

**Cost.** Such a statement is now refused. A parameter can still hold the value.

**Test.** `test_statement_over_the_size_limit_is_54000` in `tests/frontends/test_statement_length.py`
