# A type change was refused because of a NOT VALID check

**Found by.** An independent tester (a model), SQL port, and an independent tester (a model), storage and migrations.

**Symptom.** `ALTER COLUMN TYPE` failed if an old row violated a `NOT VALID` check of another column, or had XML content
while `xmloption` was `document`.

**Cause.** A rewritten table was logged as DELETE and INSERT of all rows. The INSERT tested the checks, and parsed its
literals with the settings of the DDL.

**Fix.** The logged copy has a digest of its rows. After a repeatable statement, a replay replaces the rows only if its own
digest differs. Logging only the text would have been wrong for a cast that reads the clock. A replacement parses its
literals with fixed settings, drops the table's `NOT VALID` checks, and adds them again.

**Cost.** A sort of the table's row images at the recording, and at each replay of a repeatable statement. A replacement marks
a partition's check `NOT VALID` again if only its parent's was. A statement that is not repeatable is still refused if an old
row violates a domain's constraint.

**Test.** `tests/engine/test_migration_rewrites.py::test_rewrite_keeps_rows_that_violate_an_unvalidated_check` and
`tests/frontends/postgresql_relay/test_table_rewrites.py::test_rewrite_keeps_rows_that_an_insert_would_refuse`.
