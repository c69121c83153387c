# A query string that set `client_encoding` stored wrong text

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** `SET client_encoding = 'LATIN1'; UPDATE ... 'é'`, sent as one UTF-8 string, committed `Ã©`.

**Cause.** The server converts a whole query string before it runs. The peer sends each statement separately, and kept
its bytes.

**Fix.** Each statement is converted to the encoding that is in effect when it is sent. One with a character that this
encoding lacks gets 0A000.

**Cost.** That refusal, where a plain server would run the statement.

**Test.** `tests/frontends/postgresql_relay/test_client_encodings.py`: `test_script_is_read_in_the_encoding_that_preceded_it`.
