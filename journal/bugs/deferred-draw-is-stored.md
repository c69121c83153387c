# A deferred trigger or a cursor drew another member's key

**Found by** a developer (a model), sequences.

**Symptom.** On a PostgreSQL member's SQL port, 350 keys that a deferred trigger or `FETCH` drew included a partner's key.

**Cause.** The [check of drawn keys](drawn-key-is-stored.md) ended with the statement that queued the trigger or opened the cursor.

**Fix.** A transaction remembers the sequences that its statements can reach. It checks them again around `FETCH`, `MOVE`,
`SET CONSTRAINTS`, volatile functions, and the deferred triggers and held cursors of its commit.

**Cost.** Two or three queries per sequence at each of those points, only in a transaction that may have drawn a shared key outside
that table's own `INSERT`. It can get 40001 there while another session locks the table. DDL on unmanaged tables takes one more round
trip. Not measured.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_deferred_trigger_passes_a_distant_key` and
`test_cursor_gets_a_conflict_at_a_distant_key`
