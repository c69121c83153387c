# A row above the result limit was decoded

**Found by.** A test that failed once on a saturated machine

**Symptom.** A PostgreSQL peer decoded a row of 70 MB before it refused the result.

**Cause.** Only the first row after a wait was measured. Once libpq's buffer has grown, one read can bring a small row and a huge one.

**Fix.** Every streamed row is measured.

**Cost.** Reading 20,000 rows of four columns in a trial takes 64 ms instead of 54 (medians of seven).

**Test.** `tests/backends/postgresql/test_query_pipeline.py::test_large_row_that_arrived_with_an_earlier_one_is_not_decoded`
