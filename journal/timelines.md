# Timelines

## Problem

Recovery compared positions alone. On real processes, each of these gave a ready peer with wrong rows:

- A dump from before the first start counted as position 0.
- A database after `uninstall` counted as position 0 too, and the replay overwrote direct updates.
- A dump from before an `ALTER TABLE` received row images by column index.
- After a rollback, a feed cursor named other commits and skipped some.

## Options

| Option | Verdict |
|---|---|
| A hash chain over all commits | Exact, but it hashes every commit and rewrites a row in each apply. Not built. |
| One timeline id in the database, set at the start | A crash in the middle of a replay leaves a position past the end of the stored timeline, which looks like a fork. Dropped on paper. |
| **Chosen:** the list of (first position, id), in the database and in a header record of the log | The timeline of a position is a lookup, so the list can be stored before the commits. |

The header begins each run and each segment, and follows each change of columns. The storage layer writes it, so the
protocol does not know timelines. The log gets a new timeline before the database does; the opposite order would let a
power loss turn the database into a fork. Records are arrays with defaults, so a replica and an epoch can be appended
to the header without a new format.

Position 0 has no commit, so a random installation id tells initial states apart. Data of release 0.1.0 has an empty id and
timeline 0, and needs no conversion.

The schema version is one digest per table. One digest for the whole schema would refuse an ordinary case: a kill with
unapplied commits, then an `ALTER TABLE` of an unrelated table. A database that enters a timeline must match in all tables,
and one that is on it already only in those that the remaining commits write.

## Cursors and resynchronization

A bare position must stay a valid cursor, so a resynchronization still skips positions
([resynchronized-positions.md](resynchronized-positions.md)). Two of them from one backup used to reach the same position.
The new position is now at least the Unix time times 100,000. Frame numbers start there too: otherwise a longer log of
the abandoned timeline would win against the current mirror.

## Expiry of idempotency keys

| Option | Verdict |
|---|---|
| Limit each step of the system clock | An idle peer's keys would never expire. |
| Expire by the lowest system time seen within the retention | A peer that restarts daily would expire nothing. |
| **Chosen:** continue from the last stored time with the monotonic clock | Downtime does not count, so keys can only live longer. |

A mirror takes that time and the retention from the header. It used to apply its own clock and the default retention.

## Cost

Nothing per write. A start has one more database commit and sync. A checkpoint grows by about 15 bytes per earlier start
with commits (at most 1,024) and by the name and 10 bytes per table.
