# Reusing the steps of an aborted range batch

## Problem

A rejection aborts its batch and all later ones, and the owner ran all their steps again ([range-batches.md](range-batches.md)). With a backlog, batches have 32 steps,
so at 1% rejections 27% of them were refused, and each refusal cost two or three trials. The backlog thus lowered the capacity that had to remove it.

## Options

| Option | Verdict |
|---|---|
| Withdraw the step within its attempt | Not built. It needs a new kind of revision, and conditions that survive it. |
| Keep whole trials, by the rows that they skip | Not built. It fails for the refused batch itself, and whenever a retry divides the writes differently. |
| Replay the known operations in the server | Not built. A replay switches the replication role, and takes the rows' locks. |
| **Keep each step's result and locks, and compare them with what has changed** | Chosen. No message changes, and the sequencer validates the combined trial like any other. |

## The rule

A cached result holds if its locks conflict with neither of these:

1. A commit after its snapshot, other than those of its predecessors. `CommitHistory` checks that.
2. The difference between the uncommitted steps that preceded it then and now. Those that are gone are inverted, and the rule of [ordered-claims.md](ordered-claims.md)
   applies to the sum: only a row that ends up in the range has a rank.

So a substitute that takes the refused claim's row cancels it out, and one that takes another row invalidates the later steps. Each run of steps without a result gets a trial that skips
the rows before it. If that trial needs more than their keys, the whole batch runs. No result survives a request for `PEER_LOCK`.

Three details decide whether anything is reused:

- The trial that runs at the abort is not lost. `DiscardedTrialError` passes its result to the canceled evaluation.
- The substitute was the oldest waiting claim, which is the first of the next aborted batch. Every later claim then moved up by one row. It is now a claim that has no row yet, or else the last one.
- A new cancellation at the front of a retry would move them all, so it waits for the next batch.

## Results

The first table is modelled: the simulator with 3 apps and 2 fleets, 1,000 claims and 10% cancellations. A trial takes 1 ms, plus 1.2 ms per step at the owner and 0.5 ms elsewhere, and the protocol's thread
takes no time. Each entry is one seed, as p50/p99 in ms. The same seed after an unrelated change gave 49/122 instead of 48/87, so only large differences count.

| Claims/s | Round trip | Rejected | Before | With the cache | Also merging the aborted batches into one retry |
|--:|--:|--:|---|---|---|
| 10 | 5 | 1% | 30/41 | 30/41 | 30/41 |
| 500 | 5 | 1% | 53/161, 47/107 | 48/87, 46/84 | 47/77, 46/94 |
| 650 | 5 | 1% | 383/539 | 86/181 | 76/173 |
| 300 | 5 | 10% | 125/336 | 55/347 | 51/127 |
| 500 | 5 | 10% | 38% and 31% fail | 208/656; 5% fail | 18% fail; 426/685 |
| 10 | 20 | 1% | 83/144 | 83/143 | 83/144 |
| 500 | 20 | 1% | 204/318, 144/280 | 134/206, 133/232 | 137/202, 133/214 |
| 300 | 20 | 10% | 18% fail | 191/335 | 322/806 |
| 500 | 20 | 10% | 40% fail | 13% fail | 35% fail |

Merging was not kept. Neither were batches of 48 or 64, four rounds of substitutes, a third or fourth collecting batch, an interval of 4 ms, or a queue that outlasts its last batch:
each was better for some loads and worse for others. [slots-by-load.md](slots-by-load.md) has the runs on real processes.

920 seeds of `tests.protocol.claim_runs` and `batch_runs`, half of them with workers, equal serial execution, and 543 of them reused a step.
`dejima history run` with `--hot-zone-rate 100` found no violation under 20 faults with attempts in the main process, and under 20 with attempts in workers.

## Wrong guesses

- **A new cancellation can follow the reused claims.** The owner withholds its change, and a fleet refuses the claim that takes its vehicle until that change arrives. With a withheld step behind a refused one,
  the batch is unsettled, and the refused steps return to their origins for good. On real processes that ended 20 batches in 20 s, and no simulated test noticed, since the outcomes stay right.
- **Rejections are the first limit.** The cache alone did not raise a saturated zone above its arrivals, because the range's worker also had a third of all other attempts.

## Claims that cannot be batched

A session that also writes an unmanaged table keeps its own attempt. With about ten of those a second, a zone of 100 claims/s on busy cores needed 30 s to recover from a fault, before and after the cache.
Once one claim waited for locks, every later trial queued behind it and ran again, so the convoy renewed itself. A range now starts no trial while an older claim waits, until it counts as stalled.

| Modelled, 5 ms; share of such claims | Before | After |
|---|---|---|
| 400/s; 3% | 47/102, 48/262, 45/110 | 47/102, 46/77, 45/110 |
| 500/s; 3% | 53/187, 62/139, 3% fail | 54/195, 56/127, 72/414 |
| 400/s; 10% | 353/1,144, 77/424, 251/1,192 | 142/754, 121/661, 254/681 |
| 500/s; 10% | 6%, 14% and 19% fail | 73/752, 5% fail, 302/1,495 |

The lock waits fell by about half. One pair of real runs on idler cores recovered equally fast with and without it.

An independent tester (a model) read the fix of a cached claim's validation (012f6880) and found no fault. 207 new seeds of `run_batch_seed` equaled a serial execution.
