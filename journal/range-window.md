# A wider window for a hot zone, and why it was reverted

## Problem

At full size, one zone committed about 170 of 400 or 500 offered claims/s, and the rest got `queue_timeout`. Its worker was 65% busy. One app of eight voted in 34/173 ms, and a
committed batch took 28 ms for its trial and 96 ms for its votes. Half of the sampled batches aborted. So the limit seemed to be the window of [range-batches.md](range-batches.md).

## What bounds the rate

| Bound | Evidence |
|---|---|
| A refusal takes effect only after all origins have voted and all earlier batches have committed. Each refused batch thus costs one vote of the slowest member. | The simulator, below |
| **No batch can follow one that withholds a cancellation** ([booking-deferral.md](booking-deferral.md)), and its `Proceed` needs the votes of all its members. The fleets then vote again. | With real members and one delayed app, the owner cast 72 `WAITING` votes on 286 batches. The ones examined left the range without a trial for about 100 ms. The simulator's scenario withholds nothing. |
| After 60 ms of that wait the range counts as stalled. The next trial then starts without its predecessor, and runs again. | The same trace: 11 stale trials and 21 lock waits |
| A claim's statement decodes the keys of all unapplied claims. | PostgreSQL 15, CPU time per claim for 1, 100 and 400 skipped rows: 0.02, 0.32 and 1.12 ms. With `jsonb`, 0.03, 0.28 and 1.05. With two text arrays, 0.03, 0.18 and 0.75. With the ids alone, which is not sufficient, 0.02, 0.08 and 0.35. |
| In the benchmark, the largest fleet refuses a destination. A substitute takes that fleet's vehicle, so it is refused more often than the average claim. | The workload's source. |

## Prototypes

| Commit | Change |
|---|---|
| a8c74cd2 | A rule's refusal aborts its batch once the members other than the origins have voted. Batches have up to 128 steps and four rounds of substitutes. A late write waits while the backlog is below the commits of 1.5 s. |
| 92758e3a | A worker's busiest range never leaves its slot. It also has the Spin model of the early abort. |
| 63325d27 | Once a change was withheld, the cancellations gather in one batch per interval, and no batch starts behind one that withholds. |

The first table is modelled: 3 apps, 2 fleets, 2,000 claims, 10% cancellations, 5 ms round trips and 1.2 ms per step at the owner. One app's trials take a lognormal time of at most 200 ms longer.
Each entry is one seed, as p50/p99 in ms or as the share that failed.

| Claims/s | Rejected | That app's median | Before | a8c74cd2 with 32 steps | a8c74cd2 |
|--:|--:|--:|---|---|---|
| 500 | 1% | 0 | 57/106 | 58/100 | 58/100 |
| 500 | 1% | 80 | 25%, 21% | 520/1,007, 531/1,031 | 331/717, 366/759 |
| 300 | 10% | 50 | 33%, 35% | 286/613, 273/574 | 302/783, 259/588 |
| 500 | 10% | 0 | 16% | 333/534 | 209/671 |

**Real members contradict it.** These are `production` runs of 8 s at `--scale 0.2 --round-trip-ms 5`, three of each in alternation, and all verified. The figures are the hot bookings that failed or took over 5 s.

| Machine and load | bf2cb82d | 63325d27 |
|---|---|---|
| 32 EPYC cores with 0.1 to 10% stolen, 6 apps, 16 fleets; 500/s | 53%, 28%, 35% | 80%, 73%, 78% |
| Its committed writes/s | 508, 807, 686 | 261, 394, 414 |
| The same; 250/s with 10% rejections | 54%, 38%, 40% | 65%, 60%, 79% |
| Its committed writes/s | 299, 321, 306 | 243, 188, 221 |

On 16 cores that other work saturated, with 4 apps, 8 fleets, 300/s and one app delayed by 80 ms, the same share was 35, 34 and 33% before. It was 67 and 45% with a8c74cd2, and 28, 34 and 50% with 63325d27.
When those cores were quiet, one run of a8c74cd2 had 1.1%, and the earlier code was not run then.

At full size, 63325d27 committed 170 of 500 offered claims/s, as before. Of 21 sampled batches, 16 aborted. A committed one took 144 ms for its trial and 112 ms for its votes, and an aborted one's trial took 50/252 ms.
The counters of that load and of one with 300/s show only 96 refused batches of 861, beside 797 early seals, 88 wounds and 41 rebalancings of slots, which include other attempts.

## Decision

658feb00 reverts all three commits. **One zone does not take 500 claims/s with real members.** The cause of the loss was not isolated. These are the candidates:

- Refusals and their successors explain only part of the aborts at full size. Seals and wounds may cause the rest, and a longer batch is exposed to them for longer.
- At 1% rejections, 72% of the batches of 128 are refused, and a retry cannot start before the running trial of a successor has ended.
- In overload, the longer queue kept the apps' SQL connections. Hundreds of requests then got `pool_timeout`, against at most 125 before.
- Larger batches skip more rows: about 90 per claim instead of 57. But the trials on the saturated cores took 2.3 to 3.4 ms per step, against 3.0, so they do not confirm it.

The early abort and the gathered cancellations were never timed with real members at 32 steps and the former queue limit. [The next attempt](range-stalls.md) began with a trace.

## Wrong guesses

- I trusted a model without withheld changes, connection pools or CPU time for messages, and landed on its figures. A trace of real members showed the withholding at once.
- With the larger batches, a range's load came in bursts. In one run `SlotTable` took it for a light one and moved it. Both workers then ran its batches, whose trials refused each other with
  `database_busy` for 5 s. Nothing prevents that move with 32 steps either, but it was not observed there.
- A batch of cancellations alone made the next batch replay them, at twice the time of its trial. It needs as many claims as it returns rows.
