# One time gets two spellings in parent and child

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers, deletes rows; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, the key `(room, starts_at)` has `09:30` for another room. One parameter is stored as `09:30`
in a new parent, and as `09:30:00` in its child without `REFERENCES`. A deletion of orphans removes the child.

**Cause.** From reading: `_bind_time_keys` copies the spelling of any row of a key column, and leaves other columns as sent.

**Fix.** A stored parameter takes only the spelling of the row that has its unique key, or that its foreign key references.
The key's other columns must match the parameters and literals of the inserted row.

**Cost.** One lookup per row and differing spelling. Some upserts [again duplicate](uuid-and-time-keys.md) a key.

**Test.** `tests/frontends/test_value_rewrites.py::test_time_has_one_spelling_in_parent_and_child`
