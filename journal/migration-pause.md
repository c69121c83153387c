# The pause of a migration

## Problem

`ALTER TABLE account ADD COLUMN remark text` on the SQL port scans no view, but no write committed for 1.7 s, and the writes that had
waited for a second were refused. The time did not depend on any table's size. A trace of `dejima bench maintenance add-column`, with that one statement:

| Under the peer lock | Before, ms | Now, ms |
|---|---:|---:|
| The session's own statement and its script | 55 | 55 |
| Starting the checking process, and its imports | 445 | 0 |
| Recording the script, and compiling the rules against its result | 245 | 200 |
| Finding the affected views, repeatability and feed events | 175 | 125 |
| Opening the database without shares, before the script | 180 | 0 |
| The script | 12 | 12 |
| Opening it without shares, after the script | 180 | 0 |
| Opening it with shares | 240 | 200 |
| Afterwards, until the first commit: new trial connections and plans | 175 | 200 |
| Longest pause of commits | 1,720 | 800 |

## Changes

- **The checking process starts before the session takes the lock** (490 ms), and stays for 30 s. `migration.sql` already did that. A transaction that holds
  locks does not wait for the start, because it would lose a conflict after 200 ms.
- **A script that keeps the sets of managed and unmanaged tables runs on the open adapter** (400 ms). The two openings without shares exist to
  learn which tables the script has created or adopted. The check knows when there are none. The log has an ordinary migration, so a replay is unchanged.
- No snapshot is opened to compare no views (25 ms).

## What did not help, and what remains

I expected one slow catalog query. An opening is 45 queries of at most 9 ms, two connections and the compilation, and the check is as diffuse: six connections and five runs of the script.

Each of Django's three statements costs the check 30 ms. In alternating runs on a busy machine, they paused commits for 680, 749 and 875 ms with 20,000 rows,
for 788 and 902 ms with a million, and for 1,009 ms with four million. Each larger run was 110 to 150 ms slower than its neighbour, for a reason that I have not found.
Earlier runs with a million rows took 1,006 to 1,175 ms, so the aim of 1 s is not met reliably.
The remaining large step is to check the script while writes continue, under locks of only the tables that it touches, which would leave about 0.45 s. It is not built:
the check's own table locks would block applies, which end such a connection, and the upgrade to the peer lock can deadlock (framework-migrations.md).

A later profile, with a pause of 909 ms on saturated cores, had the same shape. The check took 340 ms, of which 205 recorded the script and 90 opened five more connections. The apply took 140 ms, and
each worker's new adapter 60 ms. Reusing one connection would save a tenth, and was not built. With a million rows on 4 slower cores, the p99 of the other writes was 1.15 to 1.39 s in five runs of six, and 1.96 s in one with stolen time. On 8 cores of its own, the pause was 535 ms.
