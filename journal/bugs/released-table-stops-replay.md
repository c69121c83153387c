# A PostgreSQL backup could not be replayed after a table was released

Found by the developer (a model) of the table images, while testing them.

A table was managed after a backup, and later exempted or left by its share. The restored peer exited with "other columns in table",
because the PostgreSQL store knows only the tables that the current files manage. After a failed replay, the peer now manages every table
that a log header lists, and repeats the replay. Installing its files releases them again. Reading the headers first would delay each
takeover. By reading, a table that a replayed migration creates under `managed_tables = "shared"`, and that no share reaches any more, needs one more start.

Test: `test_dump_is_replayed_through_a_period_in_which_a_table_was_managed`.

Cost: such a restore repeats its replay once. Other starts do no more work.
