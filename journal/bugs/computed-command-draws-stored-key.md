# SQL in a function's argument drew another member's key

**Found by** a developer (a model), sequences.

**Symptom.** 350 calls of a function that executes its argument, `SELECT nextval(...)`, returned a partner's key.

**Cause.** The [check of indirect draws](indirect-draw-is-stored.md) needed `nextval` or a sequence in a definition.

**Fix.** A function with dynamic SQL counts as drawing from the sequences of all shared tables.

**Cost.** Two or three queries per such sequence for each statement that reaches the function, also through a trigger. It gets 40001
or `unavailable` while another session holds an exclusive lock on that table, even if it draws nothing. Not measured.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_command_from_a_parameter_passes_a_distant_key` and
`test_computed_http_command_passes_a_distant_key`
