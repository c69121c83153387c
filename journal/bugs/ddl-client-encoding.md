# DDL in a lossy client encoding changed stored text

**Found by.** An independent tester (a model), SQL port.

**Symptom.** With `client_encoding=SJIS`, a type change of one column turned `¥500` in another column into `@`.
With `LATIN1`, it failed with 22P05 if a row had a character outside that encoding.

**Cause.** The peer fetched the recorded script, with its row literals, in the client's encoding. So it did with
restored column defaults, and with the definitions of concurrently built indexes.

**Fix.** These texts pass between the peer and the backend as Base64 of UTF-8, which the server does not convert.

**Cost.** A third more bytes between the backend and the peer for a script.

**Test.** `tests/frontends/postgresql_relay/test_table_rewrites.py`: `test_ddl_keeps_characters_that_the_client_encoding_lacks` and
`test_concurrent_index_may_have_characters_that_the_client_encoding_lacks`.
