# Rows that reference each other

`INSERT INTO node VALUES (1, 2), (2, 1)` satisfies an immediate foreign key, which is checked at the end of the statement. A
putback writes one row per statement, so no order worked. Receivers rejected the change, and so did an origin whose client
wrote the shared table. Writes of the base table were not affected at the origin.

| Option | Verdict |
|---|---|
| Merge the rows of a putback into one statement | Impossible for a written putback with several statements. |
| Defer foreign keys in every putback | `PRAGMA defer_foreign_keys` expires all prepared statements and disables `RESTRICT`. |
| **Chosen:** defer only when no remaining row can be written, then query for orphans | Costs nothing for a change that was accepted before. |

The orphan queries are needed because ending the deferral resets SQLite's count of violations. PostgreSQL cannot defer a key that
is not declared deferrable, so the manual asks for that declaration there.
