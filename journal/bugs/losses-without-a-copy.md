# Losses for which no file has the rows

Found by reading the manual's limits. `tests/operations/test_known_losses.py` has an expected failure for each.

## The unmanaged rows of a transaction, after a PostgreSQL restore

The peer no longer commits the managed half by itself: see [restore-replays-half-a-transaction.md](restore-replays-half-a-transaction.md),
which also shows why no log can restore the other half. Unmanaged tables are promised to be absent from the log. Two runs that differ
only in an unmanaged value then leave the same dump and the same log, so no replay can give each run its own value.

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
| Merge only tables that the new primary has not written | An unchanged table may still have been read. A client that found no row may have repeated its work elsewhere, so the merged state fits no serial order. It also does nothing before the return, or after a disk loss. |

So the takeover cannot have the commit, and what remains is not to destroy it. The returning primary did destroy
[rows of a full-text index](former-primary-overwrites-index-rows.md), which is fixed. A replica that is already a standby
[keeps its direct writes too](standby-overwrites-direct-writes.md).

## Direct SQLite DDL, after a disk loss

The same argument holds. SQLite runs no trigger for DDL, and acknowledges it to the application alone. The test runs it while the
peer is dead, so the log and the mirror are the same with and without it. No stored object can refuse `CREATE VIEW` either. Only the
window can shrink: a running peer now [logs a new view](restore-omits-direct-views.md) within about a second, without waiting
for the copy of the file.

## A private write, after database, log and mirror are rolled back

Take two runs in which all other nodes are down. In the first, the peer's files are copied, it acknowledges a private write and dies,
and the copies are restored. In the second, it dies when they are copied. Every file of every node is then equal in both runs. The
second is a power loss, after which the peer must serve without an operator, so it serves in the first too. Only refusing the write
avoids that, and purely local writes must continue while other members are unreachable.

| Option for the time in which other nodes are reachable | Why not |
|---|---|
| Report the position after each private write | Witnesses could count a member's private writes. |
| Delay each reply until a periodic report is stored | This is possible, and would close the window only while witnesses answer. It adds up to 0.4 s to every private write, and a slow witness would delay writes that do not need it. It was built: see below. |
| Fence a peer whose files have new inodes or change times | A block-level snapshot keeps both, and a harmless move of the directory changes them. |
| Make a mirror process the default of `cluster up` | On one machine it is rolled back with the peer. On several, `remote_mirrors` does that, and private writes then stop with that host. `peer run` has no default. |

The delayed reply was built and not merged. Each witness echoed a heartbeat after its sync, and a local commit was reported once a majority
had echoed its position. These are virtual times of the simulator, for 40 writes with the other nodes up and 3 with them down.
The rollback directly followed the last reply.

| Variant | Other nodes | Status | Median | Maximum | After the rollback |
|---|---|---|--:|--:|---|
| Unchanged | Up or down | `committed` | 0.9 ms | 1.3 ms | Not noticed |
| Either delay | Up | `committed` | 161 ms | 394 ms | Fenced |
| Delay without a timeout | Down | `pending`, which breaks P4 | 5,005 ms | 5,017 ms | Nothing was acknowledged |
| Delay with a timeout of 0.6 s | Down | `committed` | 750 ms | 897 ms | Not noticed |

A mirror process on another machine stores each write before the reply, and so prevents the loss.

## A direct read, after the database is rolled back

Take a run in which the peer stops, its database is copied, and it is read directly. The read must succeed, because direct reads need no
peer. In a second run, the peer commits a write after the copy and stops, and the copy is restored. The reader then runs the same
code on the same bytes, with no process of the peer, so it gets the same rows. Only a lease in every read could tell them apart, and it
would end direct reads whenever the peer is down. SQLite also has no hook for another connection's reads.

A lease does not suffice either. A prototype in plain SQLite put a table behind a view that fails 1 s after the lease's last renewal. A copy that
was restored within that second held a valid lease and returned the old row. After it, the current database refused reads too.

The write is not lost: the next start replays it. A crash or power loss alone causes no such read, because the peer syncs the database
before its reply. The test is in `tests/protocol/test_known_availability.py`.

**Review.** An independent reviewer (a model) checked these arguments and agrees, for the private write only while no witness answers.
