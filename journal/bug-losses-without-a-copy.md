# Losses for which no file has the rows

Found by reading the manual's limits. `tests/operations/test_known_losses.py` has an expected failure for each.

## The unmanaged rows of a transaction, after a PostgreSQL restore

The peer no longer commits the managed half by itself: see [bug-restore-replays-half-a-transaction.md](bug-restore-replays-half-a-transaction.md),
which also shows why no log can restore the other half.

## Direct SQLite commits, after a failover

The application commits in its own process, and SQLite reports success before any other process knows of the commit. The test commits
after the primary has died. The standby's files and messages are then the same with and without that commit, so it cannot act on it.
Each way out removes a documented function:

| Option | Why not |
|---|---|
| Guard the unmanaged tables of a peer with standbys | That is managing them, which a member can already choose. Direct writes, also while the peer is down, are their purpose. |
| A trigger that waits for the standbys | It runs before the commit, and its function would have to be registered in every connection of the application. |
| No takeover while the primary's file may have such a commit | That is always, so there would be no failover. |
| Merge the file when the former primary returns | The new primary may have given the same keys to other rows. The former primary keeps its file as `.replaced` instead. |

## A private write, after database, log and mirror are rolled back

Take two runs in which all other nodes are down. In the first, the peer's files are copied, it acknowledges a private write and dies,
and the copies are restored. In the second, it dies when they are copied. Every file of every node is then equal in both runs. The
second is a power loss, after which the peer must serve without an operator, so it serves in the first too. Only refusing the write
avoids that, and purely local writes must continue while other members are unreachable.

| Option for the time in which other nodes are reachable | Why not |
|---|---|
| Report the position after each private write | Witnesses could count a member's private writes. |
| Delay each reply until a periodic report is stored | Up to 0.4 s for every private write. |
| Make a mirror process the default of `cluster up` | On one machine it is rolled back with the peer. On several, `remote_mirrors` does that, and private writes then stop with that host. `peer run` has no default. |

A mirror process on another machine stores each write before the reply, and so prevents the loss.
