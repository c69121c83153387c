# A restore dropped the wrong partition after a direct rename

**Found by.** Independent tester (a model), operator's tools

**Symptom.** Two partitions were renamed directly, and a migration dropped one. The restore of an earlier dump dropped the other, with
acknowledged rows. After a migration's `UPDATE` of the parent, the restore stopped with "violates partition constraint".

**Cause.** A logged migration names partitions, but the comparison with the logged layout ignored names. The replay also silently skipped a
rename whose target name was in use, as in an exchange of names.

**Fix.** The comparison includes schema and name, so the rename is logged before the next write or migration. The replay renames through
temporary names. It stops and names the remedy if another table has the name, or if the peer's role does not own the partition.

**Cost.** One more commit after each rename, also after one by a migration. Writes wait for it (unmeasured). A restore now stops if the
backup has an unmanaged table with the partition's new name, until the operator renames or drops that table.

**Tests.** `test_restore_repeats_direct_renames_before_a_migration` and
`test_restore_stops_while_another_table_has_the_new_name_of_a_partition` in `tests/operations/test_restored_partitions.py`
