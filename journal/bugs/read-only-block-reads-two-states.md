# A read-only block read two states

**Found by** a run of the history checker, and then documented as a limit.

**Symptom.** Two queries of one read-only block saw both sides of a cascade. At a SQLite member, a read-only token that asked
for a stricter level got 0A000.

**Cause.** Such a block takes no locks, and ran at `READ COMMITTED`.

**Fix.** It reads one snapshot, unless it names `READ COMMITTED` itself. On PostgreSQL the peer raises the level. On SQLite the
block has its own reader, which an unfinished query keeps in one read transaction. A snapshot from the time of a join's partial
copy gets 40001 after the join, because the check of each query knows only the present state.

**Options not taken.** Read locks would let a read-only token delay writes. Repeating the earlier queries after each commit
would give most blocks on a busy table 40001.

**Cost.** A client that polls without ending its block no longer sees new rows. `BEGIN` takes two more round trips to
PostgreSQL. Overlapping snapshots keep SQLite from restarting its write-ahead log, so above 256 MiB none stays open between
queries, and a block gets 40001 if `data_version` has changed.

With five overlapping readers and 259 writes of 1 MB in 40 s, that file peaked at 279 MiB, and 47 of 2,507 blocks got 40001.

**Test.** `tests/frontends/test_read_only_isolation.py`, `test_partial_copy_is_never_read`
