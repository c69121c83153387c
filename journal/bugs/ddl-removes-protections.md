# A token's DDL changed privileges and audit triggers

**Found by.** An independent tester (a model), access control. The manual had listed the second as a limit.

**Symptom.** `CREATE SCHEMA ... GRANT` and `DISABLE ROW LEVEL SECURITY` committed. A token replaced an audit trigger's
function, which then named another member as the origin.

**Cause.** The guard was a list of forbidden words, and a token acts as the owner of the member's code.

**Fix.** At `COMMIT`, the relay compares the catalogs in the transaction with the committed ones. No client may change
the privileges or weaken the row security of a relation that remains. A token may not change the triggers of managed
tables, the uses of `dejima_origin()`, or the code that they run.

**Alternatives.** Refusing all DDL by default would break every framework's migration command.

**Cost.** Two catalog queries per DDL transaction. A migration that changes an existing trigger needs `migration.sql` or
a role that owns it.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`
