# A token replaced an audit table

**Found by.** An independent tester (a model), clients and guards.

**Symptom.** A token renamed or dropped a table with a `dejima_origin()` default, and created one with a constant
default. The protected trigger then attributed b's writes to c. After a bare `DROP TABLE`, each incoming update was
rejected with `rule_failed`.

**Cause.** The comparison of the catalogs identified a table by its OID, and ignored the definitions of dropped tables.
A trigger function finds the table by its name.

**Fix.** The comparison also has, for each name, the OIDs and schemas of the relations with that name. A token may not
change that entry if the code of a remaining managed table's trigger, or of a policy, has the name, and the table either
uses `dejima_origin()` or is named by code that does.

**Alternative.** Protecting every table with such a default would refuse ordinary renames, and the drop of a whole schema.

**Cost.** A token must drop an audit table together with the audited tables, or after them, and cannot reuse its name in
another schema. Names are matched as words of the function's text, so an unrelated table with such a name is protected too.

**Follow-up.** An independent tester (a model), guards, found two defects of that matching: `NEW.note` or a comment
protected an unrelated table `note`, and `"audit-log"` was split into words and left unprotected. The match now skips
comments, fields of `NEW` and `OLD`, and unquoted `INSERT` column lists, and includes quoted identifiers. Any other word,
such as a variable, still protects a table of that name: a strict xfail in `test_token_can_rename_and_drop_an_unrelated_table`.
Counting only names after `INTO`, `UPDATE`, `FROM` or `JOIN` was not tried, because it would miss `format('%I', 'audit')`.
A review (a model) found the same defect for a trigger function whose own name needs quotes, and for
`format('%I', 'audit log')`. The names from `pg_depend` are now quoted, and a whole string literal also counts as a name.

**Still open.** A session's temporary table hides an audit table from a trigger function that names no schema, as on
any PostgreSQL server. That session's own writes then leave no audit row. No fix was implemented: a client can set
`search_path` itself, and refusing every temporary table that hides a permanent one would refuse valid SQL. A
schema-qualified name in the function prevents it, which the test confirms.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`, the tests with `audit_table` in their names.
