# A migration omitted the other effects of a statement

**Found by.** Independent tester (a model), operator's tools. The other cases came from comparing migrations with a plain database.

**Symptom.** On PostgreSQL, a script lost notifications and settings from functions and `DO` blocks, a `setval` in a procedure, `ANALYZE`, and
all writes to foreign tables. On SQLite, `sqlite_sequence`, `changes()` and `last_insert_rowid()` differed, and a temporary trigger fired
three times. Changing the case of a few hundred `NOCASE` keys of a `WITHOUT ROWID` table was refused.

**Cause.** The log has a statement's rows in place of its text, and nothing for a statement without rows, unless a pattern matched its text.
Both the old and the new spelling of a key selected its row, which was then inserted twice.

**Fix.** The check observes the effects. `trace_notify` shows a notification, and a lock shows a write to a foreign table; such a statement
keeps its text, like DDL. Changed settings, sequences and SQLite's counters follow the rows as statements. Temporary triggers are refused.

**Option not taken.** Searching functions for `notify` would also match a column of that name.

**Cost.** Three more queries per statement. A statement that notifies and changes managed rows logs those tables whole, up to 32 MiB. A
custom setting whose name a function computes is not followed.

**Test.** `tests/engine/test_migration_effects.py`
