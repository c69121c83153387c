# Valid writes were rejected while an unmanaged table was locked

**Found by** an independent tester (a model), SQL port. It is a regression of e7c9e2d.

**Symptom.** A function over the locked table had `concat(a, ' ', b, ' ', c)`. Each write with new SQL got `invalid_value` until the lock ended.

**Cause.** The summary of a locked definition skipped four header bytes of each constant. An untyped literal has no header, so the
pattern ran into the next nodes, whose text is no integer array.

**Fix.** The pattern matches only one constant's bytes, and the constant's type decides whether it has a header.

**Cost.** None expected. Not measured.

**Test.** `tests/engine/test_periodic_queries.py::test_summary_has_the_untyped_literals_of_a_definition`
