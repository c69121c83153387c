# Standbys

## Problem

The loss of a member's machine stopped all its groups until an operator acted, and a mirror process added a second machine that could stop them.

## Design

A standby is a mirror whose snapshot is its own database, and one `Replicator` serves both. A promotion is an ordinary start on that
directory, except that the standby has already compiled its rules and applied the durable frames. So prepared attempts, locks, keys,
timelines and fencing need no second implementation.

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

## Takeover time

| Delay that was measured | Change |
|---|---|
| A delta sent to a dead primary waited for the vote timeout: 1 s after a kill, 3 s after a pause | The transport sends the unanswered frames to the next primary. |
| A `gimlet` dispatcher compiled its rules for 0.7 s, and replayed its open segment | A standby does both in advance. |
| TLS handshakes with all neighbors took 150 ms | A standby keeps reserve connections. At 1,000 writes/s, a kill then cost 340 to 440 ms instead of 550 to 700. |
| A returning standby got one frame per round trip, for 8 s | Frames go in batches, for 0.3 s. |
| Other members took the backlog for overload, and four pauses caused 646 refusals | For 3 s after a failover, a peer applies no queue timeout and does not shrink its admission limit. |

### Measurements on 32 machines

The full-size `minimal` alliance ran on 32 machines, 5 ms apart, under `dejima bench load --rate 3000 --audit`. Four members had two
standbys each, and failed 4 to 5 s apart. Each figure is one trial: the milliseconds until another member's write that needs the peer committed.

| The primary's failure | Dispatcher | Airport | App | Largest fleet | Refused writes |
|---|---|---|---|---|---|
| Kill | 390, 520 | 490, 530 | 290, 360 | 370, 510 | 0 |
| Pause | 920 | 740 | 750 | 690 | 646, before the suspension of `max_queue_delay_ms` was built |
| Partition | 1,250 | 1,080 | 590 | 670 | 0 |
| Power loss | 770 | 980 | 920 | 740 | 71, while the machines returned |
| Destroyed machine | 940 | 1,930 | 650 | 880 | 5,064, all on hot rows |

The last three rows are gaps between two commits, so up to about 0.5 s more may have passed since the failure. Hot rows that
several members write stalled for up to 2 s after a silent failure of any of them. A paused standby stalled writes for 310 to 350 ms.
`dejima history check` found no violation in 1.5 million commits. The copies were not compared after the second kills and the destroyed machines.

With standbys 1.4 ms away, the median p99 of three 20 s runs rose from 100 to 122 ms for standard writes, from 154 to 194 ms for hot
ones, and from 9 to 23 ms for reads. Thirty minutes at that rate caused no failover and dropped no standby. These runs were not verified.

The first kills, the pauses and the latency runs used 6999754, before the
last change of the previous section. The rest used 200906a with that change. During the second kills and the destroyed machines, the standard p50 was
already 110 to 120 ms without faults, against 75 ms half an hour earlier. The cause is unknown.

## What the simulator found

`dejima simulate --standbys` runs the real election and replication on virtual time, together with the commit protocol.
Seeds 0 to 99,999 ran once, on three versions from 200906a on, and 99,994 passed. That sweep and earlier ones found these bugs:

- A promoted replica could not add a standby that was out of sync, and the first frame of a log could deadlock.
- A standby could time out while log frames arrived. They now count as keep-alives.
- A witness that lost its disk recovered under an incarnation below one that another witness learned of later. The one reply that
  said so was lost, and restarted witnesses then ignored it for ever. They now repeat that reply.
- A peer lost its log while a witness lost its disk. The recovering witness voided the peer's revisions, and so did not copy a
  chosen record. Another participant then discarded that commit. A witness now voids only after its recovery. No model covers this.
- The refusal of a probe was reported although an amendment would have changed it (seeds 2552 and 73067, fixed in 0ae1c28).

Two seeds still failed at bf18b33. Later versions give them other schedules.

- Seed 15841 was a false report. A rolled-back peer committed a private write before late evidence fenced it. Its database kept that
  write, but the checker replayed only the timeline before the rollback. It now replays the new timeline of such a peer, and checks
  that this timeline lacks no shared write and that the resynchronization keeps its private rows.
- Seed 85666 is slow but finite, and is not fixed. Two writes of one row cannot converge. Each needs six attempts of about 3 s before
  its `non_convergent` rejection, so the second misses the 30 s timeout. In one attempt, a peer runs up to 145 trials of alternatives
  in sequence, with job delays of up to 40 ms each way. A cache across the recursion of `_forward_alternatives` was tried: it left
  80 trials, and took the two writes from 37 to 22 s.

Two restrictions of the simulator proved too strong:

- A replica buffered one checkpoint at most, but a sweep can add a second to that of a full segment. The limit is now two.
  62 schedules with a crash around two buffered checkpoints passed.
- No disk was lost before the peer first served. That hid a liveness fault, which is not fixed. The first primary starts three times
  while its only standby is down, copies its log to that standby, and loses its disk before the standby is in sync. With
  `min_log_copies = 2` it then waits forever: `authorize_repair` protects the longer log until the primary is vouched for, which needs a
  durable frame and so that standby. No write has been acknowledged at that point. The restriction is removed.

## State outside the log

A directly created unique index on SQLite was lost at a failover, and a standby could take over with a removed token. The primary now
copies its whole file after a direct schema change, and its unmanaged tables after a direct write. Neither passes through the log,
because the peer learns of them only after their commit. It also sends a configuration digest on the keep-alive connection.

- Blocking every standby with another digest would leave no candidate during a rolling update. A standby is therefore outdated only
  if the primary's digest changed after its own.
- A primary that stepped down at every PostgreSQL outage would restart the replicas in turn. It first asks a standby to connect.

## Left open

- Three of eight kills exceeded the target of 500 ms, and at least three of 16 silent failures that of 1 s. After the dispatcher's
  partition, the standby served after 0.6 s, and its first commit came 0.6 s later. The backlog is the likely cause, but no profile shows that.
- Four silent failures within 13 s stalled the airport's hot rows faster than their backlog drained, so other members refused writes.
- While the replicas of two alliances restarted on one machine after its power loss, the dispatcher stalled repeatedly for up to
  460 ms, and 71 writes were refused. The cause is unknown.
- A crash loses the direct changes to a SQLite file that were not yet copied. Each copy contains all unmanaged tables.
- The configuration digest omits addresses and certificate generations. A standby whose files changed last may take over although they differ.
- On PostgreSQL, the takeover time is measured only without load.
