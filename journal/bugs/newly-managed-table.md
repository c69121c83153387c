# Copies lacked the rows that a table had when it became managed

Found by independent testers (models), operator tools and standbys. The manual listed the case of backups as a limit.

## Symptom

A table was written directly, and then shared or managed. A mirror, a standby that had been down and an earlier backup all replayed the
later writes onto their old rows, and passed for current. In the other direction, a restore served a table that was no longer managed
without `_dejima_outdated`.

## Cause

The log began in the middle of that table's history, and nothing recorded where. The restore took the managed set from the current files
or from the guards of the old snapshot.

## Options

1. Store a new snapshot at each change, and give each table a version that copies compare. Mirrors and standbys each need their own
   barrier. A backup can only be refused, and PostgreSQL has no snapshot.
2. A storage record between two positions. A copy cannot tell from its position whether it has applied one, and a checkpoint skips it.
3. **Chosen:** a commit with an image of the tables, enqueued under the peer lock. Its position and its durability are those of any commit.

The transaction that installs a table's guards records the table as unlogged, so a crash repeats the image. The log header omits such
tables. A restore from the mirror now replays first, and then marks each table that the last header omits. An image is a SQLite file with
the definitions and any full-text index, or COPY text with the sequences' values. The peer that made it does not import it. Tables that a
migration creates or rebuilds need none if they are managed at once, because the migration's own record has their rows.

## Cost

The change reads and compresses the table while requests wait, and holds the result in memory. Above 2 GiB it is refused. A table that
the mirror got from an image is logged once more after a restore. `Commit` has a new field, and the wire version is 3.

Tests: `tests/operations/test_newly_managed_tables.py`, `test_standby_that_was_down_gets_the_rows_of_a_newly_managed_table`.
