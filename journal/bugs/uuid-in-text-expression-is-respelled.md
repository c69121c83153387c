# A UUID in a text expression takes an unrelated table's spelling

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers, deletes rows; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, an unrelated table has the UUID in upper case. `DELETE ... WHERE owner <> 'driver:' || $1`
deletes the row that it excludes. `CAST($1 AS TEXT)`, `replace` and `instr` miss rows.

**Cause.** From reading: `_bind_uuids` treats each use that is not compared as stored, also one without a target column.

**Fix.** A UUID in a text expression is canonical. A stored parameter takes only the spelling of the row that has its unique
key, or that its foreign key references.

**Cost.** A child without a foreign key [again misses](uuid-and-time-keys.md) a non-canonical parent.

**Test.** `tests/frontends/test_value_rewrites.py::test_uuid_in_a_text_expression_is_canonical`
