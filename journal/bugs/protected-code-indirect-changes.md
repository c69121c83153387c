# A token changed protected code indirectly

**Found by.** An independent tester (a model), SQL port.

**Symptom.** A read-write token made an audit function `STRICT`, replaced the default of a domain that records
`dejima_origin()`, and replaced the function of a row security policy.

**Cause.** The comparison of the catalogs at `COMMIT` omitted `proisstrict`, the defaults that columns get from domains, and
the code that policies run.

**Fix.** All three are now compared. A column's default from a domain counts as one of its expressions, so overriding it or
changing the column's type is a change too.

An independent tester (a model), SQL and clients, then bypassed a trigger's check with a closer overload of its helper
function, so the overloads of such code are protected too. Renaming a column of an `UPDATE OF` trigger and adding another
with its name still escapes that trigger.

**Cost.** A token needs `migration.sql` to replace a policy's function.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`: `test_token_cannot_change_a_protected_definition_indirectly`.
