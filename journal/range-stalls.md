# What stopped the batches of a hot zone

## Problem

One zone committed about 170 of 500 claims/s at full size, and about 300 on one machine. [The last attempt](range-window.md) changed four things on the simulator's word, and lost.
This one began with a trace of real processes: each batch's start, trials, votes, seals, wounds and abort, at every member.

## Method

`production` at `--round-trip-ms 5`, with 2 dispatchers, 2 rides per vehicle and CPython 3.11. Latencies are p50/p99 in ms, and every run verified. 500 hot bookings/s cause 2,000 writes/s,
which need more than 32 cores. So there are two kinds of run:

- **Whole:** all later steps of the rides, on 32 EPYC cores.
- **Thinned:** 4 apps and 12 fleets on 16 Xeon cores, whose neighbors were busy. A patch of the generator omits the three later steps of 90% or more of the hot rides. All cancellations remain,
  so the range has its full load. `dispatcher_1` has three workers that run attempts. This isolates the range, and is not the benchmark.

## What the trace showed

| Cause | Evidence | Change |
|---|---|---|
| A withheld cancellation stops all later batches until every member has voted. A fleet also refuses the claim of its vehicle meanwhile. | 27 to 37 of about 125 batches in a whole run. Two that were examined left the range idle for about 70 ms. | 96082f65: the owner releases the step at once if no other peer has the write. |
| The owner runs a trial, and answers a request for a floor late. A member seals the batch, which takes its successors with it. | About 90 seals and 6 such aborts in 8 s | 110faedc: no early seal with more than eight unapplied writes |
| A refusal awaits the slowest member and all earlier batches. The successors start meanwhile, and abort. | Beside a slow app, 1.1 to 1.8 aborted successors per refusal | f59b1665: the first refusal aborts. That leaves 0.8 to 0.9. |
| Each claim decodes the key and the rank of all unapplied rows, so a backlog slows the trials that must remove it. | Server time per claim in batches of 32: 0.29 ms without such rows, and 0.59 with 96. On busier cores, keys alone took 0.39 and 0.50. | 17981677: the key alone |
| A substitute's own cached result is invalid, so all steps behind it run again. A timeout refuses a write that had a trial, with the same effect. | At 10% rejections, 2.3 trials per claim | f59b1665 |
| A batch overtakes its predecessor at a fleet. The wound takes effect only once its vote is overdue. | Stalls of 60 to 95 ms, twice in 4 s at 10% rejections | f59b1665: it aborts at once. |
| Two processes run the batches of one range. | A stall of 0.7 s when the attempts moved from the main process to a worker | **Not removed.** d5410d7c only keeps a range from moving between workers. |

### Why a step can be released without a `Proceed`

`Proceed` only says that no delta of the step is in flight. The ticket's `is_only_delta` says that the origin has told nobody else. If the owner withholds all that it would pass on, no other peer has the write,
and the coordinator's answer is known. `model/sole_receiver.pml` has a counterexample for each of three conditions: the origin's other deltas, the owner's unwithheld changes, and an earlier withheld step,
whose values a later delta could carry. The same holds for an attempt outside a batch. That was not landed, since it would save two hops of only 0.5% of the writes.

Gathering the cancellations in rare batches, as 63325d27 did, only made the stall rarer, and delayed them.

### Why the key suffices

The rank was compared so that a row which had returned to the range was not skipped. But a cancellation returns a row at the same rank, so that comparison could not be what made the skip safe.
It was not safe: see [the bug](bugs/claim-skips-returned-row.md). Its fix covers every rank.

## Each change's gain

| Change | Runs | Before | After |
|---|---|---|---|
| The release, the seals and the slots | Whole, 500/s, 6 apps and 16 fleets, default workers. Bookings that failed or took over 5 s, and the stolen time. | 43% (0.3%), 42% (1.8%), 73% (30%) | 36% (5%), 30% (1.4%), 39% (10%) |
| f59b1665 | Thinned, 500/s. Apps and fleets sleep 3% of the time, and one app 20%, for 25 ms on average. | 133/333, 394/992, 332/687 | 149/341, 247/532, 193/493 |
| The early abort alone | The same with 5% and 40%; one run | 589/1,936 | 211/644 |
| The early abort and four rounds of substitutes | Thinned, 400/s with 10% rejections; one run | 27% fail | 329/636 |

The first three were not timed separately. The trace counts their events: `Proceed` fell from 32 per run to 0, and seals from about 90 to 3 or fewer.
Three whole pairs at 400/s say nothing about f59b1665, since 0.4 to 45% of the time was stolen.

## Rejected options

| Option | Result, in one thinned run |
|---|---|
| Six batches collect votes, of 8 to 32 steps | 227/616 against 211/644, with the worker 81% busy instead of 69%. Without the early abort, 286/832 against 589/1,936. |
| A refusal awaits all members other than the origins, as in a8c74cd2 | At 400/s with 10% rejections, 8% fail instead of none. The slowest member is a fleet as often as an app. |
| The same with batches of 64 | 29% fail. So the size was one cause of the last attempt's loss: each round of substitutes repeats the whole batch at every member. |
| Batches of 16, six at a time | At 500/s with 10% rejections, 22% fail instead of 16%. |
| After a partial trial that needs its base, repeat the steps before it | The repeated cancellations invalidate the claims of their rows, so the batch ran up to three times. The queue now repeats the cancellations and those claims together. |

## Results

"Before" is the same tree without these changes. The runs alternated.

| Load | Figure | Before | After |
|---|---|---|---|
| Whole, 350/s, 6 apps, 12 fleets and four workers; 0.1 to 5.4% stolen, 63 to 73% busy | Hot bookings | 781/2,253, 823/failed, 576/1,688 | 341/732, 278/521, 599/1,889 |
| | Failed, of about 2,100 | 13, 80, 8 | 0, 0, 0 |
| | Committed writes/s | 1,083, 955, 1,229 | 1,257, 1,380, 1,206 |
| | The rides' `accept` | 85/228, 104/205, 88/216 | **155/315, 146/335, 188/430** |
| Thinned, 500/s | Hot bookings | 125/449, 1,387/failed, 129/445, 533/1,904 | 167/328, 310/1,034, 179/381, 73/201 |
| | Failed, of about 2,500 | 0, 37, 0, 0 | 0, 0, 0, 0 |
| No hot zone: `--rate 700`, 4 apps and 8 fleets on the EPYC cores | Standard writes | 60/148, 59/101, 49/90 | 51/92, 53/98, 51/94 |

The later steps of the rides lost in the whole runs. More of them ran, the machine was busier, and lock waits rose from 44-87 to 93-124. The cause was not isolated.
The thinned runs vary with their neighbors: a step's trial took 0.8 to 1.4 ms. These are single thinned runs after the changes:

| Hot bookings/s | Round trip | Rejected | Hot zone | Bookings without it, at `--rate 150` |
|--:|--:|--:|---|---|
| 500, with 80% of the later steps omitted, at 96082f65 | 5 | 1% | 56/116 | 32/134, from only 145 bookings; 31/56 for all standard writes |
| 500 | 20 | 1% | 174/298 | 94/122 |
| 300 | 5 | 10% | 63/131 | |
| 500 | 5 | 10% | 22% fail | |

**The goal of 500/s within twice the usual p99 is missed.** No claim fails at that rate in the thinned runs, at a p99 of 2 to 18 times that of standard writes. No whole run of 500/s was made after f59b1665,
and none at full size.

## What stands in the way

**The range's worker is one thread.** A claim takes 1.1 ms of it on the Xeon cores, and 1.7 ms on the EPYC cores once they are 60% busy. That is 700 and about 400 claims/s.
The trial is 56% of that time, and no function has over 6%. The rest is the tickets, the votes and the replies. A trial in another process than the range's protocol would
raise the limit by about half. It needs a channel between workers, and was not built.

With 10% rejections, a batch of 32 needs about three rounds of substitutes, each a vote of its fleets. Only the withdrawal of a step within its attempt would avoid them.

After a fault, the claims that cannot be batched still form a [convoy](step-cache.md#claims-that-cannot-be-batched). The next section measures it.

## Recovery from faults

One history run with these changes needed 36 and 32 s to recover, on shared cores, and one without them at most 3 s. **Runs side by side show no loss: the former code has the same stalls.**

826c3dd5 and 4c87e328 ran at the same time with the same seeds, on eight cores each: `dejima history run --rate 40 --hot-zone-rejected-percent 8`. The `production` template had `--scale 0.1`, 2 apps,
2 dispatchers, 4 fleets and `--sql-fraction 0.5`, and `dispatcher_1` had three workers that run attempts. *Random* is `--faults 20`. *Targeted* replaces the schedule with two series of a kill and a pause
of `dispatcher_1`, of one of its workers, and of `app_1`. A figure is the longest time in seconds from "every node is ready" to "recovered". A run stops after 60 s.

| Hot bookings/s | Faults, seed | Before | After | Machine |
|--:|---|--:|--:|---|
| 50 | Targeted, 1 | 2.5 | 1.1 | Other tests ran on it. |
| 50 | Targeted, 2 | 0.8 | 0.8 | Reserved cores |
| 50 | Random, 5 | 3.3 | 3.3 | Reserved cores |
| 80 | Random, 5 | 3.3 | 3.9 | Reserved cores |
| 80 | Targeted, 3 | **31.2**, and three more over 12 | 2.0 | Reserved cores |
| 80 | Random, 6 | Stops in round 4 | 20.2 and 41.8, then stops in round 6 | Two more alliances ran on other cores from round 4. |
| 80 | Random, 5 | Stops in round 1 | Stops in round 2 | Saturated by other tests |
| 80 | Targeted, 11 | Stops in round 1 | 57.8, then interrupted | Four alliances at once |
| 80 | Targeted, 12 | Stops in round 1 | Stops in round 1 | The same, and up to 51% stolen |
| 100 | Random, 5 | Stops in round 1 | Stops in round 1 | The same |
| 60 | Random, 6 | Stops in round 1 | Stops in round 1 | 2 to 23% stolen |
| 60 | Targeted, 4 | Stops in round 3 | 45.6, interrupted after round 6 | Up to 15% stolen |

Only four pairs had quiet cores, so a small difference would not show. In no pair did the new code stop in an earlier round, and none of its finished runs had a violation.

A stall is no deadlock: the peers commit 130 to 260 attempts/s meanwhile, while the range's queue stays full and the apps refuse bookings with `queue_timeout`. An audited load makes half of its SQL writes
send a NOTIFY or write an unmanaged table, so about a quarter of these claims cannot be batched. 80/s is probably near the range's limit for that mix, where the backlog of a fault hardly drains.
No run varied that share.

One run of the former code found [another bug](bugs/terminated-backend-rejects-write.md), which the new code had too.

## Wrong guesses

- I took the first thinned run, 56/116, for the gain of the first three changes. The former code also commits 500/s there when the cores are quiet, at a p99 of 450.
- I suspected these changes of the slow recoveries, from one run of each version under different loads.
- I expected the window to be the limit. A wider one only cost CPU time, once a refusal no longer waited.

## Checks

Before the last adjustments of the cache, 500 seeds of `tests.protocol.batch_runs` passed. With f59b1665, 120 more passed, and 80 of `claim_runs`. `dejima history run` with 20 faults, 80 hot bookings/s,
8% rejections and attempts in workers found no violation among 28,083 commits.
