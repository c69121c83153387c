# A SQLite restore misses a rename if a new table takes the old name

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** While the peer is stopped, a table is renamed and another with the same definition takes its name. After
the restore of an earlier backup, that table has its predecessor's rows and lacks its own initial rows.

**Cause.** The guards follow the renamed table but keep their names. `install_guards` finds those names, so the new
table gets no table image. The recorded definitions do not differ either.

**Fix.** None yet.

**Test.** `test_restore_keeps_a_table_that_took_the_name_of_another_offline` in
`tests/operations/test_known_restores.py`
