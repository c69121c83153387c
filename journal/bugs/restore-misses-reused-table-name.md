# A SQLite restore misses a rename if a new table takes the old name

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** While the peer is stopped, a table is renamed and another with the same definition takes its name. After
the restore of an earlier backup, that table has its predecessor's rows and lacks its own initial rows.

**Cause.** The guards follow the renamed table but keep their names. `install_guards` finds those names, so the new
table gets no table image. The recorded definitions do not differ either.

**Fix.** A guard trigger counts only if it is on the table that it is named after.

**Cost.** The next start logs an image of the new table, as it does after DROP and CREATE.

**Test.** `test_restore_keeps_a_renamed_table_and_its_successor` in
`tests/operations/test_restored_replacements.py`
