# A lookup by a composite key scans an unmanaged table

**Found by** an independent tester (a model), SQL port. It is a regression of 7394cbe.

**Symptom.** At a SQLite member, `tenant = 1 AND id = $1` with the key `(tenant, id)` and 2,000,000 UUIDs takes 0.9 to 1.3 s instead
of 3 to 42 ms (three lookups each, on a loaded machine).

**Cause.** Each execution scans the column for mixed-case spellings, unless an index begins with it.

**Open.** No fix was attempted. The scan stays, because without it a lookup [omits rows](unmanaged-mixed-case-uuid.md).
An index on the UUID column avoids it.

**Test.** `tests/frontends/test_value_rewrites.py::test_composite_key_lookup_does_not_scan_an_unmanaged_table` is an expected failure.
