# The pause of a rule change or a migration

## Problem

One new `reject` rule stopped a hub with 400 groups for 5.6 s, and one with 1,000 for 17 s. An `ADD COLUMN` on a private table, sent to the SQL port,
stopped a member with a million shared rows for 23 to 31 s.

## Rules

| Option | |
|---|---|
| Replace the share in the open engine | The predictor, the routers, the step plans and the attached workers all derive state from every putback. Each would need an update path. |
| Compile a second engine beside the first | It needs a second set of connections and guards, and still takes the CPU time of all shares from the write path. |
| **Reopen, and reuse the plans of unchanged shares** | Chosen. It also serves joins, leaves and workers. Plans are values that depend only on the share and the catalog. |

I expected compiling to be the whole pause. After it was gone, a hub with 1,000 groups still stopped for 5.3 s:

| Cause | Time | Change |
|---|---|---|
| The first write through each share compared it with all other views | 1.6 s in the profile | Three views represent each class of equal cells |
| A reload compared the old and the new launch once per group | 1.2 s | Once |
| PostgreSQL described and created a temporary view per share | About 2 ms each | The types are reused, and a connection creates the views when a trial first needs one |
| Each view was parsed again to select the managed tables; each group searched all shares | 0.15 s | A cache; one pass |

| Groups | Pause before | With reused plans | With all changes |
|---|---|---|---|
| 12 | 0.35 s | 0.24 s | 0.25 s |
| 400 | 5.6 s | 1.6 s | 0.47 s |
| 1,000 | 17 s | 5.3 s | 1.0 s |

These are single runs on a busy machine. The target of 0.5 s was missed at 1,000 groups, until the [changes below](#shares-of-one-shape). The reopening took 0.8 s there: 0.44 s to
install the schema, 0.15 s for the engine and 0.17 s for connections and sessions. With 3 shares the installation takes 0.07 s. I suspect that it waits
for the closed connections to drop their temporary views. The rest needs a change of rules that keeps the connections.

Changed shares are still compiled during the pause, at about 10 ms each. So are all shares after a migration that changes the catalog.

## Migrations

The check skipped its two scans only if the script's text had nothing but `CREATE TABLE`, `CREATE INDEX` and `ADD COLUMN`. Ignoring the SQL port's
`set_config` calls would have fixed the first example, but no ORM: Django follows `ADD COLUMN` with `DROP DEFAULT` and a row in its own table, which
arrives as a `DO` block. On PostgreSQL the check now compares the catalog before and after the script, and takes the written tables from its
locks. A view is scanned only if it can read something that differs.

With a million shared rows, the pause is now 1.7 s through the SQL port and 1.2 s through `migration.sql`. With 100,000 it was 1.9 and 0.95 s,
so it no longer depends on the data. **The target of 1 s is missed.** Applying the script reopens the database three times, at 0.2 s each, and the
check takes 0.45 s. For the SQL port, the checking process also starts while the session holds the peer lock.

## Shares of one shape

The suspicion above was right: the first query of the new connection waited while the old one dropped 1,000 temporary views. The pause also continued after the reopening, because the first write through each share parsed
its putback and visited all views. Two shares have the same *shape* if they differ only in integers and strings. Times are from one process with 1,000 shares on PostgreSQL, in single runs on a busy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| Beyond the first 16, one temporary view per shape, and one search for its relations | Reopening | 0.62 s | 0.21 s |
| One column copy per statement, and one visit of the views per table | The first write through each of 250 shares | 0.51 s | 0.11 s |
| One compiled lookup per shape, with the changes of the first row | Opening a dispatcher of `production` with 85 shares | 1.0 s | 0.65 s |

A hub with 1,000 groups then paused for 0.41, 0.52 and 0.41 s on 8 dedicated cores, one with 400 for 0.34 s and one with 12 for 0.25 s. What remains is a dozen passes over all shares, of 10 to 40 ms each.

A first version deferred the views of small members too, and forgot that a rule may read one when it is checked.

Compiling one view per shape and substituting its constants would remove most of the rest. I did not try it: a constant decides whether a partial index applies and what a derived insert stores, so each analysis would have to
declare what it read.
