# A restore lost `setval`

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** A fixture inserted explicit keys and called `setval`. After the restore of an earlier backup, an upsert overwrote one of its
rows. A lone `setval` and `nextval` in a view were lost too.

**Cause.** Sequences were logged only with changed rows, and only if the client's SQL had the word `nextval`.

**Fix.** After a transaction that led to `setval`, the SQL port logs the sequences in a separate commit before it answers. `setval` is not
transactional, and a vote of the transaction itself would need `PREPARE TRANSACTION` beside unmanaged rows. The sequences that a statement
reaches through views are now logged with each write.

**Open.** A replay only advances, so a restore undoes a backward `setval` (`test_restore_repeats_a_backward_setval`). That skips values and
repeats none. Setting the logged value was not tried: on a database with later draws, it would repeat them. If the peer fails between the
two commits, the client gets no response or a warning, and the log has only the rows. Direct connections are not observed, and `is_called`
false needs the `SELECT` privilege.

**Cost.** One more local commit for each such transaction; time unmeasured. It has all sequences if the name is computed.

**Test.** `tests/postgresql/test_sequence_positions.py::test_restore_repeats_setval_and_nextval_in_a_view`
