# A restore lost a direct `setval` (partly fixed)

**Found by** a developer (a model), as a gap in [the fix for the SQL port](restore-loses-setval.md).

**Symptom.** A direct connection set a table's sequence to 500, and writes to other tables followed. After the restore of an earlier dump,
the sequence had its old position.

**Cause.** A table's sequence was logged only with inserts into that table.

**Fix.** The server check, once per second, reads the sequences. The next write logs the changed values, also in a trial worker. They stay
pending until a commit has them. Unused sequences, as after `RESTART` or `setval` with `is_called` false, are read eight per check.

**Open.** The value is lost unless a check and then a write follow it. A lock on a sequence postpones the check, and an unused `CYCLE`
sequence is not read. No complete fix exists: `setval` fires no trigger, so the server can answer it and lose its disk before the peer's
next query.

**Options not taken.** A separate commit after each poll would cover an idle peer, but every rolled-back insert would cause one too; it
was not built. Logging all sequences with every write needs no poll, but it slows each write. The table has the medians of three runs of 60
calls on the adapter, in ms, on a loaded machine:

| Sequences | One-row update | With all sequences logged | Poll |
|---|---|---|---|
| 10 | 0.61, 0.40, 0.43 | 0.74, 0.64, 0.64 | 0.15, 0.09, 0.09 |
| 300 | 0.47, 0.78, 0.43 | 5.05, 4.86, 2.40 | 1.97, 2.42, 1.37 |

**Cost.** The poll, and one logged operation per second for each changing sequence. After a start, all used sequences are logged once. A
replay can skip one value of a restarted sequence. If a sequence is set back between a poll and the write, the log has the higher value.

**Test.** `test_restore_repeats_a_direct_setval` and `test_next_commit_logs_a_direct_setval_once` in
`tests/backends/postgresql/test_sequence_positions.py`. The second has the open case as an expected failure.
