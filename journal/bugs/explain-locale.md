# `explain` ignored the database's locale

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** It printed "unchanged" for a row that the peer sent, because `lower()` gave another result.

**Cause.** The temporary PostgreSQL database always had the locale C.

**Fix.** A copy with rows, for `explain --statement` and `diff`, gets the encoding, locale and provider of its source.

**Cost.** These commands fail with PostgreSQL's error on a machine that lacks the locale.

**Test.** `tests/operations/test_explain_copy.py`
