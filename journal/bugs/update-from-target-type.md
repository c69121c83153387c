# UPDATE ... FROM stored a parameter without its column's type

**Found by** an independent tester (a model), clients. The timestamp's part is a regression.

**Symptom.** At a SQLite member, `UPDATE ride SET active = $1 FROM driver ...` stored an untyped `true` as text if `driver` had a column
`active` too, so `WHERE active` omitted the row. A timestamp was stored in another format than its column's, and comparisons missed it.

**Cause.** Type inference resolved the target of `SET` among all tables of the statement, and found it ambiguous.
[A revert](insert-copies-unrelated-spelling.md) had removed the exception for that.

**Fix.** An unresolved target of `SET`, also in a column list, is a column of the updated table. The rest of the revert stands.

**Cost.** None known. Such a parameter is now checked and converted like one of an `UPDATE` without `FROM`.

**Tests.** `test_update_from_converts_a_parameter_for_its_target_table` and the next test in `tests/frontends/test_implicit_casts.py`
