# Datalog shares refused valid writes

**Found by.** An independent tester (a model), core.

**Symptom.** Rejected were: a rule with both `true` and `1`, a division by zero or a product over 32 bits in get, an
exchange of unique values, and a lookup of a number outside its column's range.

**Cause.** Python equates `True` and 1. The view's SQL used PostgreSQL's arithmetic of the column types. A cycle of
updates had no valid order. Lookups cast to the column's type.

**Fix.** Constants compare by type. The view computes in `bigint` and divides by `NULLIF(divisor, 0)`. Rows in an
exchange first get NULL or a temporary value. Lookups cast to the widest type.

**Cost.** An exchange updates each row twice. It is still rejected if a constraint refuses the temporary value.

**Test.** `tests/engine/test_datalog_writes.py`
