# Standbys

## Problem

The loss of a member's machine stopped all its groups until an operator acted, and a mirror process added a second machine that could stop them.

## Design

A standby is a mirror whose snapshot is its own database, and a promotion is an ordinary start on that directory. So
prepared attempts, locks, keys, timelines and fencing need no second implementation.

The witnesses hold (epoch, primary, in-sync set) as a CASPaxos register in the peer's mark, which their recovery already copies.

| Choice | Rejected option | Reason |
|---|---|---|
| Ballots are separate from epochs | The epoch is the ballot, and the primary skips phase 1 | A candidate that died after phase 1 would depose a healthy primary. |
| A promotion keeps the in-sync set | It starts with the new primary alone | A second failure just then would leave no candidate. |
| A standby catches up from pinned segments, and then from a queue of frames | Pause the log for the last pass | A slow standby would stall the primary. |
| A thread sends keep-alives, while the event loop has run within 30 s | The event loop sends them | Compiling rules blocks the loop, so each new primary would be replaced while it starts. |
| A demoted primary executes itself again | Tear down in place | No state of the old role can survive. |
| One round trip confirms reads, refusals and reports to other members | A lease | Safety uses no clock. |
| On PostgreSQL, a promotion ends the older backends and takes the writer's lock | An epoch row that each apply checks | The server's failover can lose that row. An old primary applies only durable commits, and only at the position that it last saw. |
| A native session confirms the epoch before each response, and a promotion ends backends that write managed tables | An advisory lock that marks session backends | Pools run `pg_advisory_unlock_all()`. The cost is one round trip to the standbys for each response. |

Each replica talks to the witnesses under its own route name. With one name, a standby's connection would have taken the replies meant for the primary.

## What the model found

`model/replicas.pml` failed on the first design. Primary 0 sends a frame, and only replica 2 has it. Replica 2 takes over, removes 0,
loses its disk, compares its log with replica 1 and takes over again. Replica 1 still follows 0, and acknowledges the frame. Primary 0 now
has both replies and reports a commit that the new primary then truncates. A comparison therefore carries the epoch, and the
standby stops following earlier primaries. With that rule the model passes in 392,677 states, and each of its nine mutants fails.

## What real processes found

Three faults of liveness, which the model does not check:

- Two standbys timed out together. The winner dropped the loser, which was still campaigning, and kept the paused former
  primary. A standby is now dropped only if enough others follow the primary.
- A replaced primary that could drop no standby never asked the witnesses, so it never became the standby that its successor
  needed. It now reads the configuration while any standby is silent.
- A standby that had timed out went on to replace a primary whose keep-alive had arrived meanwhile.

A delta that was sent to a dead primary waited for the vote timeout, so a write took 1.05 s after a kill and 3 s after a pause. The
transport now sends the unanswered frames to the next primary. With two peers on 8 cores at a load average of 22, a neighbor's
write then took 0.55, 0.90 and 0.89 s after a kill, 1.08, 1.12 and 0.97 s after a pause, and 0.36 s after the pause of a standby.
Compiling the rules of a `gimlet` dispatcher would add 0.6 s of CPU time.

At eb83114, 2,000 simulation seeds and seeds 12 to 19 of the generator passed. A `production` run of 11 members at 40 writes/s
verified across the kill of a dispatcher's primary and a switchover of the airport. No write failed, and the slowest took 1.28 s.

## State outside the log

A directly created SQLite index was lost at a failover, and a standby could take over with a removed token. The primary now sends its
non-unique indexes and a configuration digest on the keep-alive connection when they change. That costs one schema read per second,
and nothing per write.

- A new snapshot after each index change would take the standby out of sync for the whole copy, and would race with a migration.
  Instead, a migration's replay skips the drop of a missing index and drops a conflicting one, and a promotion builds the rest.
- Blocking every standby with another digest would leave no candidate during a rolling update. A standby is therefore outdated only
  if the primary's digest changed after its own.
- A primary that stepped down at every PostgreSQL outage would restart the replicas in turn. It first asks a standby to connect.

## Left open

- A standby folds a segment only when it closes, and compiles no rules. A promotion takes as long as a restart without its imports.
- The mirror process shares the server, the repair and the fold with standbys, but has its own retry loop in `LogWriter`.
- `tests/replication/simulation.py` runs the election, the replication and the witnesses on virtual time, but without the commit
  protocol. Only `tests/generators/failover.py` combines the two, on real processes.
- The configuration digest omits addresses and certificate generations. A standby whose files changed last may take over although they differ.
- Latency with standbys, and failover at full size on separate machines, are not measured.
