# A private upper-case UUID blocks writes of a shared key

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (progress; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, an unrelated private table has the UUID in upper case. An insert of that shared key gets
23000, which asks for the canonical form that the client sent. After a partner inserts the row, an upsert gets 0A000, as does
`SELECT $1`. The manual says that a key's spelling decides.

**Cause.** From reading: `find_stored_uuids` searches all managed UUID columns, although a shared key must be canonical. Its
search of the keys omits canonical matches.

**Fix.** A stored parameter takes only the spelling of the row that has its unique key, or that its foreign key references.

**Cost.** See [the open cases](uuid-and-time-keys.md).

**Test.** `tests/frontends/test_value_rewrites.py::test_private_spelling_does_not_block_a_shared_key`
