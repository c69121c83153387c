# A second replacement deleted the `.replaced` file

Found by an independent tester (a model), operator tools.

After `peer restore`, a start that fell back to the mirror's snapshot renamed the backup over `database.db.replaced`, the only copy of
the current exempt rows. `replace_database` had one fixed name for the previous file.

It now takes the first free name of `.replaced`, `.replaced2` and so on. Rotating the older files was rejected, because a rename changes
the ctime by which they expire. `uninstall` keeps such a file if it has unmanaged tables, and a standby keeps a file whose commits the
primary's lacks. The cost is one database copy for each replacement, until the retention ends.

Test: `test_replaced_file_outlasts_another_restore_and_uninstall`.
