# A direct write blocked a SQLite migration

**Found by.** A developer (a model), migrations.

**Symptom.** A duplicate entered an unmanaged table between the check of `CREATE UNIQUE INDEX` and its apply. The member took no
writes until an operator removed the row.

**Cause.** The check runs in another process, and its write lock ended with it.

**Fix.** Before it logs a script that changes an unmanaged table, the peer takes the write lock, runs the script in a savepoint
and rolls that back. The apply continues this transaction. The shares are removed first, because that reopens the file. A second
connection would have needed a second store.

**Cost.** One more run of such a script. Direct writers wait from then until the log and the mirror have it.

**Test.** `test_unmanaged_rows_stay_as_checked_until_the_apply`
