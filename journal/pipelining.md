# Pipelining without a dependency in the commit protocol

## Problem

A hot row that is locked for a whole commit allows one batch per commit latency. The first design let a vote name the
undecided attempt that it had read, and put both into one decision log, so that the prefix property tied their outcomes.
[commit-per-attempt.md](commit-per-attempt.md) removed that log.

## Options, compared on paper

1. Put the dependency into the commit record. Every sealer then has to resolve a chain of attempts, and a trimmed
   predecessor needs an answer of its own.
2. Let the host coordinate every turn. That adds a state in which an origin has voted for a write that it no longer
   controls, also without delegation.
3. **Chosen:** a participant executes and forwards on the undecided result, but withholds its vote until the predecessor has committed
   exactly the execution that it read.

With 3, propagation overlaps the predecessor's consensus and only the vote is serial. Consensus, seals and recovery know
nothing of pipelining. The cost is one vote and one witness round per turn, where 1 and 2 could decide several turns at once.

## Rejections in a batch

A step builds on those before it, so a distant rejection voids the later ones. Removing one step per retry takes as many
round trips as there are rejections. Instead the retry runs the later steps as probes, which every peer evaluates on the same state and
undoes. One round settles them all.

[measurements.md](measurements.md) has the gain of the queue, of pipelining and of delegation, each by itself.

## Splitting a turn: slower

A batch of 256 writes is executed at one peer after another, so four smaller batches should overlap. Commit bd577d1 did
that. `chain` on one row with 768 clients, two alternating runs, in commits/s:

| | One batch per turn | Up to four |
|---|---|---|
| Queue | 3,661, 4,368 | 3,664, 3,914 |
| Delegation | 5,150, 4,663 | 3,482, 3,574 |

A smaller turn lost too. The guess was wrong: the origins already used 65 to 80% of a core, and answered their clients while
other peers executed the batch.

## Why 16 origins without `delegate` are slow

`python -m benchmarks.latency_model --no-delegation --duration 1.5` gives a hot p50 of 353 ms, against 105 ms with delegation. Both run about 30
turns per second. With delegation each turn has the writes of all origins, and without it those of one, so a write waits for up to 16 turns. A turn
cannot be shorter than the vote, the witness round and the decision of its predecessor, for the slowest of 19 members. The first design's
model reached a p99 of 131 to 169 ms because option 1 took those three out of the cycle. Closing the gap needs option 1 or 2. Neither is built.

## A refusal of a delta that overtook its predecessor

Seeds 44203 and 80589 at 405bed2 rejected a valid write with `copies_differ`. The successor's delta arrived first, the receiver refused it, and a restart
released the locks of that refusal, so the predecessor could commit. With two participants the coordinator skipped the recheck, because its own locks
overlap any vote. Locks that it shares with an undecided predecessor do not. It now rechecks whenever it had a predecessor. Retrying every refused
pipelined attempt would also work, but costs an attempt for each true refusal on a hot row.

## Conditional votes

Ordered claims in the busiest zone of `production` arrive 34 times a second at 3,000 writes/s. With option 3, each link of their chain took the
predecessor's decision, a prepare sync, a vote and a witness round: four hops and two syncs, and about 100 ms on busy machines.

| Option | Serial part of a link | Verdict |
|---|---|---|
| Option 1, or witnesses that accept a record only after its predecessor's | None | A sealer that finds the record at one witness needs the predecessor's outcome, which may have been trimmed. |
| Witnesses hold the request until they know that the predecessor is chosen | One hop, one sync | The timestamp must exceed one that is not known yet, and no floor can be raised meanwhile. |
| **The coordinator watches the witnesses** | Two hops, one sync | Commit records stay unconditional, so seals and recovery do not change. |

The vote names revisions of its sender, not attempts, so it discloses no other member's write. A watch is soft state, because the voter also
votes again. A witness reports only what it accepted at ballot 0 after its recovery.

An attempt could follow only older ones. A booking that arrived out of age order therefore waited for a whole cascade, and all later ones waited behind it. Now the
first four attempts of a write follow any age. Wounds are sent only when a chain has not advanced for three ticks plus the slack. With wounds by age alone, a burst of
90 claims had 104 aborts, and with this rule it has none. `model/pipeline.pml` found the deadlock of my first model, which omitted that wound.

Three running turns instead of two took the modelled hot p50 without `delegate` from 426 to 322 ms. The rest is propagation: an origin cannot start before the
previous origin's deltas have made four hops, so 16 origins need about 64 hops per round. Only delegation removes those. It stays opt-in, because it
sends a member's expression to others.

## A backlog of claims

At 2,200 writes/s `production` was stable, and at 3,000 two dispatchers became unreachable. A claim that met a holder which it could not follow, such as an aborting one, became a
lock waiter. Every later claim queued behind it, and waiters ran on a base, one per database job. Waiting claims now run again as first trials, up to 24 in one job.
Beyond 96 waiters a claim is refused, because each waiter is compared with every other.

That first version was worse, and collapsed at 2,200/s. The steps from there, in single runs on 76 machines (standard p50/p99 in ms):

| Cause, from a profile or from a trace of every failed claim | Change | Then |
|---|---|---|
| Span comparisons took 75% of the protocol thread | An index by range | 2,400/s: 138/3,802 |
| A failed claim invalidates all that assumed its row. Their repetitions assumed the next job's, which were invalid too. | Repeat them after the running jobs, oldest first | 2,400/s: 108/434 |
| That wait stopped all other trials | One job of claims at a time, beside the other jobs | 2,300/s: 120/275 against 102/430. 2,700/s: 134/1,003 against a collapse. |

A saturated 8-core machine had shown no gain for the last change. It takes the scripted burst of 90 claims from 34 jobs to 50, so that test's limit rose from 45 to 60.
What remains is the protocol thread of the busiest ordered dispatcher: 86% of a core at 2,400/s, with no function above 5%.
