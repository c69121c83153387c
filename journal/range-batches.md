# Batches at the owner of a contended range

## Problem

Each ordered claim of a zone depends on the commit of the one before it. With one coordinator per booking, every link of that
chain costs a round of the witnesses, so a zone stopped at about 100 claims/s with 5 ms round trips. Two further faults spread a
busy zone to all others: the dispatcher ran one claim job at a time for all zones, and an origin that heard of contention queued
every write of that statement template. A zone without vehicles did the same, because an empty claim locked it exclusively.

## Options

| Option | Verdict |
|---|---|
| Witnesses accept a record on the condition of another | Not built. A sealer would have to decide another member's attempt first, and trimming loses the condition. |
| Origins take turns, each with a batch of its own | The old fallback. An origin cannot compute the range, so it queued by template. One turn per round of the witnesses. |
| The origin predicts the range and delegates the write | Not built. Only the owner's putback knows the range, so every origin would need a copy of its rule. |
| **The owner adopts the first delta of an ordinary attempt** | Chosen. It needs no new message type and no prediction, and an uncontended booking is unchanged. |

## The transfer

The origin's attempt is the ticket. The owner never votes yes on it, so the origin's timeout, wounds, vote deadline and
idempotency key work as for any attempt that waits for a member, and a refusal is an ordinary vote to abort.
`model/transfer.pml` gives the owner no state at all: it may reuse any ticket and vote on any attempt, which covers its failovers.
Three rules came from writing that model:

- The first batch that uses a ticket makes the origin log the discard of its own revision. With both prepare records in the log, a
  restart gives the key to the first, whose abort frees it while the batch commits.
- A ticket is never proposed again, because the owner's next primary may vote yes on a repeated delta.
- The ticket keeps the locks, and a batch gets a copy. If they moved, an interactive transaction would lose them at each aborted batch.

The steps of a batch share their locks at an origin, so `list_invalid_tickets` compares each ticket's reads with the writes of the
steps before it. A probe is compared with all steps, because its ticket outlasts the commit.

Step indexes are random and sorted, and a delta's header has only its own steps. Consecutive indexes would have told each app how
many bookings the others made. The models have no privacy check; a test inspects the messages.

## Rejections

A refused step changes the row of every later one. The plan was to withdraw one step within its attempt and give its row to a
waiting claim. That needs a new kind of revision, and conditions that survive it. The same choice of rows works across attempts
without any change to the protocol: the retry runs the refused step as a probe and puts a substitute behind it. All other steps
then meet the rows that their members have already accepted, so only the substitutes can fail, and all refusals of a batch are
settled together. The price is one more trial of the aborted batches.

If one row is refused for every claim, each substitute fails in turn (`SUBSTITUTE_WITHOUT_END` in `model/range_batches.pml`). After
two rounds, all remaining steps therefore become probes.

## Wrong guesses

- The first version returned a queued write to its origin as soon as it blocked another there. Returned writes run alone, and 20 of
  them in the trial queue held a batch back for 0.7 s. Now only a stalled queue makes origins abort, and a batch alternates with other claims.
- Trials in arrival order deadlocked two dispatchers that served the same bookings, until the backlog was refused. They now start oldest first.
- Keying the queue only by ordered claims lost the batching of `min(id)` claims, which lock a table. Any key that three rivals read
  and write now gets a queue.

## What it costs

A claim that cannot be transferred no longer shares a trial job with the other claims of its zone, and no origin queues it by template.
With `contention_queues = false` and 0.18 s per database job, 70 claims need 50 s in the simulator. Before, they finished within 30 s.
