# A lookup missed a mixed-case UUID in an unmanaged table

**Found by** a developer (a model), SQL values.

**Symptom.** At a SQLite member, `device = $1` and `IN` missed `E621e1f8-...` in an unmanaged table.

**Cause.** A lookup lists the usual spellings and those that the change feed has shown. The feed has no unmanaged table or
generated column.

**Fix.** Each execution searches such a column for mixed case. With an index, it extends a prefix by each letter in both cases, and
keeps the prefixes that a row has. Without an index in the binary collation, it scans the column once.

**Cost.** Among a million canonical keys, on a loaded machine: 2 to 36 ms for an indexed lookup (four runs; 4 to 41 ms were measured
earlier without the fix), 2.8 s for `IN` with 1,000 keys, and 1.9 to 2.2 s without an index. That scan also runs if another condition
of the statement has an index.

**Failed attempts.** A scan of indexed columns too took 0.55 to 0.99 s per lookup. The UUID collation in place of the scan took 12 to 15 s.

**Test.** `tests/frontends/test_value_meaning.py::test_equality_finds_a_mixed_case_uuid_in_an_unmanaged_table`
