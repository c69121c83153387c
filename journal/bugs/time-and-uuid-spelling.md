# Time and UUID parameters missed other spellings

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, 09:30:00 did not find a stored '09:30', and `<` deleted it. An upper-case UUID was not found by
its own text, and `DELETE ... WHERE id <> $1` deleted it.

**Cause.** SQLite compares both as text.

**Fix.** A compared time has a collation that compares by value. A UUID is spelled like its column's first 32 values, also in
INSERT and COPY. It has a collation where those differ. A negated comparison, which no index serves anyway, ignores case.

**Cost.** A comparison under a collation uses no index. A statement with a typed UUID or time is described first: a lookup by UUID
took 0.55 ms and one by integer 0.34 ms, or 0.34 and 0.29 ms if prepared (medians of 500, one run on a busy machine).

**Failed attempt.** With the peer's own collation in every negated comparison, `NOT IN` with 2,000 UUIDs over 200,000 rows took
14 s instead of 0.3 s.

**Second fix.** `column = $1` and IN lists missed a UUID in another format beyond the sample. They now list all eight spellings,
which keeps the index and row locks. Each UUID takes eight key locks, so a list of over 128 locks its table.

**Replaced.** The sample [gave one UUID two spellings](uuid-and-time-keys.md), and is gone.

**Test.** `tests/frontends/test_value_meaning.py::test_time_compares_by_value`, `test_uuid_compares_by_value`,
`test_equality_finds_a_uuid_beyond_the_sample`, and `test_other_comparison_finds_a_uuid_beyond_the_sample`
