# An EUC_JP transaction with DDL stores other bytes

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers, narrow; C1, S2; fix c63b9dc is incomplete; no regression).

**Symptom.** In an EUC_JP database, one transaction creates a table and inserts U+2116 as 0x8FA2F1. It commits, and the same
parameter does not find the row.

**Cause.** From reading: only `dejima_capture_row` checks the round trip through UTF-8. The recording of DDL and of its rows
does not.

**Fix.** Each recorded statement and the text of DDL get the same check, and the transaction fails with 22P05.

**Cost.** One function call per recorded statement, with two conversions outside UTF8. Non-ASCII DDL in another client encoding
takes one more round trip. Not measured.

**Test.** `tests/backends/postgresql/test_migration_encodings.py`
