# A UUID in a text expression takes an unrelated table's spelling

**Found by.** An independent tester (a model), SQL values.

**State.** Open (answers, deletes rows; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, an unrelated table has the UUID in upper case. `DELETE ... WHERE owner <> 'driver:' || $1`
deletes the row that it excludes. `CAST($1 AS TEXT)`, `replace` and `instr` miss rows.

**Cause.** From reading: `_bind_uuids` treats each use that is not compared as stored, also one without a target column.

**Test.** `tests/api/test_known_values.py::test_uuid_in_a_text_expression_is_canonical`
