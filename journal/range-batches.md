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
settled together. The price is one more trial of the aborted batches, which [their owner now omits](step-cache.md).

If one row is refused for every claim, each substitute fails in turn (`SUBSTITUTE_WITHOUT_END` in `model/range_batches.pml`). After
two rounds, all remaining steps therefore become probes.

## Results

All processes shared one machine, whose other cores were saturated. Each figure is one verified run; latencies are p50/p99 in ms.

| Load | Result |
|---|---|
| Bookings only, no added delay, 8 cores: surges of 700/s in one zone, and 100/s elsewhere | All commit. The surges take 22 to 31 in the median and 34 to 266 at p99. Other zones: 14/91, against 18/51 with the surges spread over 100 zones. |
| The same, 300 rejections/s in one empty zone | Other zones: p99 38, against 36 with 8,000 empty zones. With `SKIP LOCKED`, 51 against 38, and 195 before its empty claims took read locks. |
| `production`, 4 apps, 4 fleets, 5 ms, 8 cores, `--rate 100` | Bookings 37/52 |
| The same with `--hot-zone-rate 100`; the cores are 89% busy | Hot zone 92/193, others 70/120 |
| The same with 20 ms and 10% rejections; 81% busy | Hot zone 1,144 in the median, and 7 of 823 are refused. Without the hot zone, 89/202. |
| 8 fleets, 16 cores, `--hot-zone-rate 500` | Overloaded: 15% are refused. With their later steps these are 2,000 writes/s of 9 ms CPU time each, which 16 cores do not have. |
| The same, with the later steps postponed until after the load | 500/s, none refused, 359/634. The range is near its limit. |

So 500 claims/s within twice the uncontended p99 is not shown on real processes. In the last run a batch of 32 took 39 ms, and
28 refused batches with their successors cost about a quarter of the range's time. Alone, that trial takes 0.75 to 0.85 ms per claim in
batches of 16 to 32 and 1.95 ms for one claim, in one round trip. It is the range's serial work, apart from the main thread's share.

The next table is modelled: the simulator with 3 apps and 2 fleets, 10% cancellations, a trial of 1 ms plus 0.8 ms per step at the
owner, and a protocol thread that takes no time. One seed, 1,200 claims.

| Claims/s | Round trip | Rejected | Variant | p50/p99 |
|--:|--:|--:|---|---|
| 5 | 5 | 1% | Uncontended | 27/39 |
| 500 | 5 | 1% | **As built** | 41/67 |
| 500 | 5 | 1% | Three batches collect votes | 41/65 |
| 500 | 5 | 1% | The same, without substitutes | 41/102 |
| 500 | 5 | 1% | One batch collects votes | 57/118 |
| 700 | 5 | 1% | As built; with three batches | 45/84; 47/126 |
| 5 | 20 | 1% | Uncontended | 80/130 |
| 500 | 20 | 1% | As built; with three batches | 128/200; 146/247 |
| 250 | 5 | 10% | Three batches; without substitutes | 50/147; 69/498 |
| 500 | 5 | 10% | Three batches | Overloaded: 15% are refused |

With 10% rejections nearly every batch runs at least twice. Only a withdrawal within the attempt would lift that limit. Four rounds
of substitutes instead of two were better at 20 ms (p99 385 against 589) and worse at 5 ms (245 against 164).

## Wrong guesses

- The first version returned a queued write to its origin as soon as it blocked another there. Returned writes run alone, and 20 of
  them in the trial queue held a batch back for 0.7 s. Now only a stalled queue makes origins abort, and a batch alternates with other claims.
- Trials in arrival order deadlocked two dispatchers that served the same bookings, until the backlog was refused. They now start oldest first.
- Keying the queue only by ordered claims lost the batching of `min(id)` claims, which lock a table. Any key that three rivals read
  and write now gets a queue.
- A batch replayed its base under the `ApplyLatch`, so trials and applies alternated, and an apply waited 237 ms. A trial that only skips
  the rows of its base needs no latch (`TrialRequest.skipped_base`). That alone raised a saturated zone from 141 to 143 claims/s; it
  reached 200/s only together with one round trip per batch and two trial workers.
- Cancellations were queued only after a lock conflict. Between an abort and its retry nothing blocks them, and each one that got in
  made the retry run three trials, 180 ms instead of 40. They are now compared with the last claim's span.
- A write that waited for a ticket never wounded the batch that later shared the ticket's locks, so that deadlock lasted until the
  vote deadline. A deferred abort now wounds the batch.

## What it costs

A claim that cannot be transferred no longer shares a trial job with the other claims of its zone, and no origin queues it by template.
With `contention_queues = false` and 0.18 s per database job, 70 claims need 50 s in the simulator. Before, they finished within 30 s.
