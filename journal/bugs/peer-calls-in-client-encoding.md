# The peer's own SQL and lookups passed through the client's encoding

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** At a PostgreSQL member's SQL port:

- For a LATIN1 client, the filter `label <> 'Łódź'` of a view became `label <> '?ód?'`. A hidden row appeared in the
  shared table, and a total that included it committed.
- An SJIS client's join or `SKIP LOCKED` query locked the key with U+FF5E in place of U+301C, which allowed write skew.
- A join whose key the client's encoding lacks always failed with 22P05.

**Cause.** `SessionConnection.build_call` encoded the peer's SQL in the client's encoding, with `?` for missing
characters. Lock keys were read from results in that encoding, and the server's conversion to SJIS, SHIFT_JIS_2004 and
EUC_JP is not injective.

**Fix.** A call with text outside ASCII switches the backend to UTF-8 for its Parse and Bind messages. It switches back
before Execute, so errors and notices of the member's triggers reach the client in its own encoding. Lookups and the
queries for relation names also return UTF-8. The rows of a claim go to the client, so they stay in its encoding: a key
with a character that the server merges locks the table.

A read-only block cannot create views, so the view's text becomes part of the client's statement. If the encoding
would change that text, the statement gets 0A000.

**Cost.** Three more statements, in the same round trip, for each such call of a client that does not use UTF-8.

**Test.** `tests/frontends/postgresql_relay/test_client_encodings.py`.
