# The process layout of a busy peer

## Problem

At b4dd146, the dispatchers' main threads saturated while most of their 8 cores were idle. Which layout lets one dispatcher on 8 cores,
with 60 fleets, sustain the most `SKIP LOCKED` bookings at a p99 of 100 ms? The goals are 3x the rate of b4dd146, and 2.5x the rate on 2 cores.

The first limit was not the main thread. Claims see each other only within a process, so all of them went to one trial worker. At 841bb517,
that worker was 85 to 91% busy when the dispatcher collapsed, and the second one was idle.

The main thread came next. This is its share of 2,937 CPU-time samples at 600 to 1,037 bookings/s, by the process that could own each piece:

| Piece | Share | Owner in A | Owner in B |
|---|---|---|---|
| TLS, framing and message codec | 23% | Worker | I/O process |
| Attempts: cascades, votes, trial scheduling | 19% | Worker | Main |
| Locks, commit history, order, apply queue | 14% | Sequencer | Main |
| Messages to and from trial workers | 13% | None | Main |
| Applies | 12% | Applier | Applier |
| Polls and timers | 10% | Each has its own | Main |
| Log writes | 8% | Sequencer | I/O process |

## Options

All are built on 841bb517, and environment variables turn them on. A, B and C include D. Each runs the real trials, locks, log,
mirror, syncs and TLS, and its processes talk through Unix sockets.

| | Layout | Commit | Added lines | Left out |
|---|---|---|---|---|
| D | Three trial workers. Each claims first from its own **stripe**: the rows whose key hashes to its index. | 3647e1bb | 54 | Keys other than integers; the routing of ordered claims |
| B | D, an applier, and an I/O process that owns the node connections and writes the log | bb4b1d53 | 384 | Supervision; reconfiguration; SQL sessions; standbys and mirror processes; gossip; the main process's own schema check and key filter |
| A | Four workers own the connections, cascades, trials and votes of their attempts. A sequencer has the locks, history, order and log, and leaves operations encoded. An applier replays them. | f4d40f7d | 779 | What B leaves out. Also the coordinator role, clients, lock queues, pipelining, hot keys, range batches, large transactions, seals and the row cache's updates. |
| C | The dispatcher takes over every write, and runs all origins' writes in its own batches, 12 at a time | 2e0f4c0b | 78 | Detecting saturation; keeping ordered claims apart |

In A, each worker connects to every neighbor, and a neighbor selects the connection by a hash of the attempt's number. An attempt
costs six messages between processes: the lock request, the prepare record and the decision, each with its reply.

## Results

CPython 3.14 and PostgreSQL 15 on virtual machines with 8 AMD EPYC cores. Each rate ran for 3 or 4 s, and the variants alternated.
A rate is in bookings/s, and is the highest step that met the limit. The steps are 20 to 40% apart.

### With the real alliance

The dispatcher and its database had one machine, and the other nodes and the load seven. Round trips took about 2 ms, through tunnels
that used up to 0.6 of the dispatcher's cores. The apps and the three largest fleets had trial workers, and there were a million vehicles. b4dd146 had no such workers, and 200,000.

| | At a p99 of 100 ms | At 200 ms | p50/p99 at 900/s, ms |
|---|---|---|---|
| b4dd146 | Below 200 †, below 200, 200 | 300 †, 400, 400 | |
| 841bb517 | 400, 700, 550 | 900, 700, 700 | 69/126, 175/1,634, 614/infinite |
| D | 400 †, 700, 700 | 900 †, 1,100, 900 | 71/144 †, 63/107, 78/130 |
| B | 400 †, 900, below 700 | 900 †, 1,100, 900 | 59/102 †, 58/99, 68/130 |
| A | 900 †, below 700, below 700 | 1,300 †, 900, 1,400 | 53/96 †, 76/138, 54/102 |
| C | Below 400 †, below 550, below 550 | 400 †, 700, 900 | 73/266 †, 222/654, 82/197 |

† These runs were not verified, and those of the prototypes had steps of 400, 900, 1,300 and 1,700/s. All others passed the benchmark's verification.

The limit of 100 ms is too close to this setup's floor. The p99 at 400/s was 60 to 106 ms for every variant after b4dd146. Other machines had up to 4.4 cores
stolen, and at 1,400/s those of the apps were 70% busy. So the table separates b4dd146 and C from the rest, but hardly A from B.

### Against stubs

`benchmarks/dispatcher_alone.py` in a049c09f replaces the other peers by stubs without databases. They use the real certificates and messages, and
decide 10 ms after the dispatcher's vote. They and the witnesses shared the dispatcher's 8 cores. Each value is from another machine.

| | At a p99 of 100 ms | Median | Median at 200 ms | Cores at 1,483/s |
|---|---|---|---|---|
| 841bb517 | 0, 0, 596, 715, 715, 715, 715 | 715 | 858 | |
| D | 0, 715, 858, 1,030, 1,030, 1,030, 1,236 | 1,030 | 1,236 | |
| B | 0, 0, 1,030, 1,236, 1,236, 1,483, 1,483, 1,483 | 1,236 | 1,483 | 4.6: main 0.8, trials 1.65, I/O 0.35, applier 0.15, PostgreSQL 1.65 |
| A | 0, 0, 1,236, 1,236, 1,483, 1,483, 1,483, 1,483 | 1,360 | 1,780 | 5.2: sequencer 0.6, workers 2.8, applier 0.15, PostgreSQL 1.7 |
| 841bb517 on 2 cores, without workers | 0, 414, 414, 596 | 414 | | |
| A on 2 cores, with one worker | 0, 414, 497, 497 | 456 | | |

A 0 means that no step met the limit. Over half of those were on two of the machines.

On six machines, the dispatcher's rows equaled the confirmed bookings after every variant. On two, they differed from the moment that A was overloaded
at 2,136/s. The stubs had stopped waiting after 10 s, and may have missed later commits. Rides and vehicles still matched one to one there.

The stubs could not drive C. Its batches never committed on their votes, and the cause was not found. b4dd146 has another wire format.

### On a faster machine, with an index of the history

`CommitHistory.is_stale` compares a trial with each later commit. That took 4% of a main thread that kept up, and 18% of one that fell behind, so a backlog feeds itself.
An index by key was added to A (a049c09f) and to B (3ea74592). They then ran on 8 Xeon cores that nothing else used, except the stubs and witnesses, which also had 8 others.

| | At a p99 of 100 ms | p50/p99 at 2,136/s, ms | Cores at 2,136/s |
|---|---|---|---|
| B | 1,236, 2,136, and at least 1,780 | 48/106, 42/93 | 5.0 to 5.1, with the main process at 0.85 |
| A | 2,563, 3,076, 2,563 | 29/56, 31/73, 30/55 | 6.0 to 6.2, with the sequencer at 0.64 to 0.71 |

B's first run missed 1,780 and 2,136/s by 3 and 6 ms, and a time limit ended its third. The index was not measured by itself.

Four of these runs verified. **A's third did not**, after its overloaded step at 3,691/s, and the cause is unknown. So all three mismatches followed an overload of A. A stub may count a
booking as refused after it has sent the decision, but a further overload, to 5,000/s, showed neither that nor a mismatch. The rewrite must test overload against the history checker.

### What each change gains

| Change | Gain by itself, against stubs |
|---|---|
| Stripes | 1.44x |
| An applier, added to D | None that shows: 1,030 and 0 |
| The I/O process and the applier, added to D | 1.2x |
| A in place of B | 1.1x, and 1.2x at 200 ms, for 14% more CPU time |
| The applier in A | Without it: 1,236, 1,236 and 0 |
| Three or five workers in A | 1,483 and 1,483; 1,780 and 0 |
| Two trial jobs at once in each worker of A | A loss: 0 and 0 |

## Choice

**A, beginning with the stripes.** It sustains 1.1x of B's rate on the slower machines, which is within their noise, and at least 1.2x of B's complete runs on the quiet one, with a lower latency
from 1,780/s. B's main thread is nearly full there, while A still gains from batching at 3,076/s. C is the worst, and stays a remedy for contended ranges.

| Goal | Measured |
|---|---|
| 3x of b4dd146 | Not shown at 100 ms with the real alliance, where A met that limit in one run of three. At 200 ms the medians are 1,300 and 400, which is 3.3x. |
| 2.5x of the rate on 2 cores | 3.0x against stubs: 1,360 and 456 |

The margin is smaller than expected, and A's prototype omits more than B's. It takes 14 to 22% more CPU time, so a peer should start workers only under load. The coordinator role, which
limits the apps and the largest fleet, was not measured. If the finished A does not reach 1.2x of D with an I/O process, that much simpler layout should replace it.

## Wrong guesses

- **A would give 3x by itself.** It gives about 2x over 841bb517, and the stripes alone give 1.44x. The estimate counted calls in the main thread.
  But a booking cost the dispatcher 3.1 to 3.5 ms in all on the slower machines, so 8 of their cores allow little more than 2,000/s in any layout. Four workers also have batches a quarter the size.
- **Batching all origins would save CPU time.** At 900/s, C's dispatcher used 2.8 to 3.4 cores and D's 3.3 to 3.5. Its batches had 5 to 8 writes, because longer waits cost latency.
  It also becomes the coordinator of every write, and the fleets' 1% of rejections aborted 4 to 9% of its batches.
- **B would be enough.** That was the conclusion from the slower machines alone, where noise and the scan of the history hid most of A's gain.
- **One machine with 32 cores would do.** The other nodes took 14 ms of CPU time per booking, and 29% of that machine was stolen. It sustained 500/s at 916dbdf3.
- **The sequencer needs no clock.** Only A's workers heard of faster clocks, so commits waited for the skew. The p50 at 700/s was 101 ms in one run, and
  59 and 62 ms after the fix. That run is not in the tables, and A's run with † precedes the fix.
- **A participant never coordinates.** After a few lock conflicts it starts a range batch. That crashed A's sequencer, until workers no longer did it.
- **A restarted dispatcher can take its full rate at once.** It stalls while it compiles, and the apps then lower their admission limits. Three runs that began that way had
  3 to 8% refusals, and are not in the tables. Later ones began at 150/s.

## Plan

[attempt-workers.md](attempt-workers.md) says what was built, and why it differs from this plan.

### Roles and interfaces

| Role | Owns | Today's classes |
|---|---|---|
| Worker | Client and node connections, and its attempts as participant and as coordinator | `protocol/attempts/`, `contention/`, `transactions/`, `TrialRunner`, `Consensus`, `FailureDetector`, the front ends |
| Sequencer | Locks, history, order, log, identifiers and idempotency keys; whatever concerns the whole node | `protocol/sequencer/`, `Fencing`, `StartupValidator`, `Delivery`, `membership/`, the standbys |
| Applier | The replay of plain commits, the database's sync and the feed | The apply lane of `JobRunner` |

| Request | Reply |
|---|---|
| `Lock(owner, rank, locks, snapshot_position, predecessors, key)` | `Granted`, with the attempt's number if it is about to be published; `Stale`; or `Blocked(holders and their workers)`, and later `Woken` |
| `Prepare(attempt, encoded commit, minimum proposal)` | `Durable(revision, proposal)`, once the log, the mirror and the standbys have it. Only this releases a vote. |
| `Decide(attempt, revision, timestamp, commit record)`, `CommitLocally(encoded commit)` | `Applied`, then `Synced(position)` |
| `Discard(owner)`, `HandOver(attempt, worker, inputs)` | |
| | Unrequested: `Wounded`, `Adopt`, and the node's state: groups, level, fence and absent members |

Each batch carries its sender's clock. The applier's interface is the existing `Apply` and `Sync`. Sessions, stages, migrations and totals are still applied in the main process.

**A small peer** is a sequencer and worker 0 in one process. The same objects pass through a queue, which `Peer.poll` drains, so nothing is encoded and no loop pass is added.
A worker has no lock table, only the keys that its claims skip. Worker 0 always exists, and on SQLite or with totals it is the only one. Others start when the main thread has been half busy
for some seconds and the CPU quota has a free core. Worker 0 then keeps only large transactions, reconfigurations and adopted attempts.

**Routing.** Both ends hash an attempt's id to one of 8 slots, and each slot has one worker. The sequencer skips numbers until one hashes to the coordinating worker, so votes,
confirmations and witnesses' replies need no new field. The slot is only a hint: a receiver forwards what is not its own, as it must for a peer of a lower protocol level.
The sequencer records an attempt's one owner, and only it answers for an unknown attempt. A worker would confirm a `Decision` that another has yet to apply.

**Connections.** A connection names its slots in a preamble, and the main process passes the accepted socket to their worker. If worker counts are powers of two, two peers need as many
connections as the larger has workers, so at most 8, and one for the sequencers. `MAX_CONNECTIONS_PER_NODE` then counts per slot.

**Handover.** Pipelining and the queue of a hot key or range need all their attempts in one process. An attempt that is `Blocked`, and has neither locks nor sent deltas, moves to the holder's
worker with its inputs. Its slot's worker forwards later messages, in order. Any other attempt waits in the sequencer's queue under wound-wait. The sequencer announces the worker of a hot key or
range, so that later writes move before their trial. Claims with `SKIP LOCKED` never move, because each worker has its stripe.

**Adoption.** The sequencer kills a silent worker and waits for its exit. It releases the attempts that have no revision. Worker 0 restores the others from their prepare records, as after a
restart, and seals them. Clients lose their connections, and their idempotency keys resolve the outcomes. A dead applier's backend is ended, and its batch is repeated unless the stored position has it.

**Simulator.** The sequencer, each worker and the applier become separately scheduled state machines, with encoded, delayed first-in, first-out channels between them. A seed selects 0 to 3 further workers.
The new faults are a worker's crash or pause, and a change of the slots' owners.

### Steps

First, one person commits the messages above, and checks single ownership, handover and adoption in Spin. The four tracks then have disjoint files.

| Track | Steps, in order | Files | Check |
|---|---|---|---|
| 1. Sequencer | Index the history. Build `Sequencer` behind the messages, with the queue for one process. Add keys, identifiers and adoption. | `protocol/sequencer/`, `consensus/`, `membership/`, `assembly.py`, `peer.py` | A small peer's counts in `tests/costs` do not change. No collapse at 1.2x of the sustained rate. |
| 2. Worker | Replace each use of locks, order, apply queue and log by a message: participant, coordinator, then sessions. Add the handover. | `protocol/attempts/`, `contention/`, `transactions/`, `trial_runner.py` | The simulator with one worker, then with several |
| 3. Processes | One pool, which follows load and quota, in place of `server/trial_worker/` and today's client workers. Slots and forwarding, at a new protocol level. The applier last: it gained about one step. | `server/`, `runtime/`, `replication/transport.py`, `config/` | The promise tests with one process and with several, and with workers killed under load |
| 4. Claims and simulator | Stripes for any key. Rotate them, so that an idle worker's rows do not collect at the head of the index. Then the simulator's roles and faults. | `rules/locks/claims.py`, `engine/claims/`, `verification/` | The stripes give 1.44x with today's workers, so they land first. An empty stripe still finds the last free row. |
