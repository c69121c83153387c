# Resynchronizing a moved row under a partial unique index needed `--match-keys`

**Found by** an independent tester (a model), starts. It is a regression of 6bde0d0d.

**Symptom.** The key has a unique index with `WHERE id IS NOT NULL`, and a row moves between groups after the backup.
The resynchronization left the peer fenced. Nothing was lost.

**Cause.** `protocol/membership/base_rows.py` ignored every partial index.

**Fix.** An index counts if its condition is only `IS NOT NULL` on its own columns. It refuses the same duplicates as a full index,
whose NULLs are distinct too.

**Cost.** None. Any other condition, such as `deleted_at IS NULL`, still needs `--match-keys`, by design: either version of the
moved row may be outside the index, so that no violation reveals the move, and the row would lose its private data.

**Tests.** Those with `partial` in their names, in `tests/protocol/test_copy_row_moves.py`.
