# A restore lost `setval`

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** A fixture inserted explicit keys and called `setval`. After the restore of an earlier backup, an upsert overwrote one of its
rows. A lone `setval` and `nextval` in a view were lost too.

**Cause.** Sequences were logged only with changed rows, and only if the client's SQL had the word `nextval`.

**Fix.** After a transaction that led to `setval`, the SQL port logs the sequences in a separate commit before it answers. `setval` is not
transactional, and a vote of the transaction itself would need `PREPARE TRANSACTION` beside unmanaged rows. The sequences that a statement
reaches through views are now logged with each write.

**Open.** A replay only advances, so a restore undoes a backward `setval` (`test_restore_repeats_a_backward_setval`). That skips values and
repeats none. If the peer fails between the two commits, the client gets no response or a warning, and the log has only the rows.
`is_called` false needs the `SELECT` privilege. Direct connections have [their own entry](restore-loses-direct-setval.md).

**Failed attempt.** The operations of the separate commit got a flag, and the replay set those values exactly. That passed the expected
failure, but generated 2 again instead of 52 in `test_replay_of_a_backward_setval_keeps_later_draws`. No replay rule is right for both.
Let the log have `setval` to 1, and let the database lack that commit and have the sequence at 51:

| History | Correct next value |
|---|---|
| The backup precedes `setval` | 2 |
| Direct connections drew 2 to 51 after the peer read the value, and the backup or the crash precedes the commit | 52 |

The present rule skips values in the first history, which is safer than repeating keys in the second.

**Cost.** One more local commit for each such transaction; time unmeasured. It has all sequences if the name is computed.

**Test.** `tests/backends/postgresql/test_sequence_positions.py::test_restore_repeats_setval_and_nextval_in_a_view`
