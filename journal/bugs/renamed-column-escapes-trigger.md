# A token escaped a trigger by renaming its column

**Found by** an independent tester (a model), access control.

**Symptom.** A token renamed the column of an `UPDATE OF` trigger and added another with that name, whose updates fired nothing.
A column with the default `dejima_origin()` could be renamed too.

**Cause.** The check of protected definitions compared column numbers.

**Fix.** It compares the names of the columns on which a trigger or a default depends. Refusing only the new column would not
suffice, because a later transaction can add it.

**Cost.** Such a rename needs `migration.sql` or the owner's role.

**Test.** `tests/frontends/postgresql_relay/test_rights.py::test_token_cannot_rename_a_column_of_a_protected_definition`
