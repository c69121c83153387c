# Captured rows passed through the client's encoding

**Found by.** An independent tester (a model), SQL port of PostgreSQL members.

**Symptom.** With `client_encoding=SJIS`, an update of a row with U+FF0D in its key was decided and could never be applied.
With `WIN1252`, rows of certain lengths closed the connection.

**Cause.** The server converted each capture notice to the client's encoding, and the peer converted it back with Python's
codec, whose mapping differs. It also decoded the message's binary length as text.

**Fix.** The capture functions set `client_encoding` to UTF-8 for their own duration, so no image is converted. Statements
and parameters still need a codec for their lock keys. A comparison with the server's conversion of all two-byte sequences
found differences in five encodings. `SJIS` now uses `cp932`, and three others have corrections. In `BIG5`, seven sequences
remain that the server converts to U+FFFD.

**Cost.** One more function-level setting for each captured row.

**Test.** `tests/frontends/postgresql_relay/test_encodings.py`
