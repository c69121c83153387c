# Text changed between the server's encoding and UTF-8

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** In an EUC_JP database, the update of a row with 0x8FA2F1 in its key committed at the partner and stopped the
peer. An insert of that character stored other bytes. In WIN1252, a private byte 0x81 made a shared row unwritable.

**Cause.** Row images are captured in UTF-8, and nothing checked that the server converts them back to the same bytes.

**Fix.** Outside UTF8, the capture refuses such a row with 22P05, before the vote. The first start refuses a managed table
that has one. Later starts do not, so that a released database still opens; its owner must bypass the guards to repair such a
row.

**Cost.** Two conversions for each changed row, and one scan at the first start, in databases of other encodings than UTF8.
Not measured.

**Test.** `tests/backends/postgresql/test_server_encodings.py`
