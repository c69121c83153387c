# `nextval` returned another member's key to a client

**Found by** a developer (a model), sequences.

**Symptom.** A client drew 350 keys, of which another member had stored one. Its later `INSERT ... ON CONFLICT DO NOTHING` omitted that row.

**Cause.** A sequence skipped stored keys only around an INSERT, to which such a key is an explicit value.

**Fix.** Before a statement with `nextval`, the peer skips the near keys and finds the next stored one. If the sequence has reached
that key afterwards, the statement runs again, or gets 40001 in an interactive transaction. A search after the statement would not do:
it would also find the keys that concurrent clients have just drawn and inserted.

**Cost.** Two or three queries for each such statement and sequence, which the sessions of a process run on one connection. Not measured.
A computed sequence name checks the sequences of all shared tables.

**Later.** [Table locks](drawn-key-under-table-lock.md), [indirect draws](indirect-draw-is-stored.md) and
[`FETCH`](deferred-draw-is-stored.md).

**Limits.** Neither breaks the promise that a sequence skips the incoming keys just ahead of it. Nothing checks the first draw from an
unused sequence on which the peer lacks `SELECT`. But the peer itself makes that draw when the first incoming key arrives, so a client's
later draws are checked (`test_first_draw_without_the_select_privilege_passes_incoming_keys`). Another member can also insert a key
between its draw and its INSERT, as another client of a plain server can. That key is behind the sequence, and the result fits a serial
order. Only separate ranges prevent it.

**Test.** `tests/backends/postgresql/test_sequence_keys.py::test_keys_of_an_earlier_statement_pass_a_distant_key` and the tests after it
