# Slots by load, and what limits one dispatcher

## Problem

With `--hot-zone-rate`, each booking has three later steps. The slots were assigned in turn, so the worker of the hot range also ran a third of those. It was 97% busy while the other two were at 45%.
Bookings alone hid that: against stubs, one zone took 976/s at a p99 of 69 ms.

## Options

| Question | Options | Choice |
|---|---|---|
| The measure of load | Each worker's CPU time; the keys in the `Lock` requests of each slot | The keys. They name the slot, count repeated trials, need no message, and are the same in the simulator. |
| Ranges | In the 12 slots of attempt numbers; in 48 of their own | Their own. A hot range can then stay while everything else leaves, since moving it makes its batches conflict. |
| The votes on the hot worker's batches | It keeps one of the 12 slots; three further slots for votes only | The first left it a twelfth of all other attempts, so the second followed. |
| A cancellation that another worker evaluates | It moves only on a lock conflict; the sequencer keeps each range's span | The span. A batch holds no lock during its trial, so cancellations got in, and each cost that batch a wait and a second trial: 50 to 60 ms. |

The span first was that of the last batch. One that took only returned vehicles shortened it, so it is now the union.

## A hot zone against stubs

The method is that of [attempt-workers.md](attempt-workers.md), on 8 cores of an Intel Xeon whose other cores were busy, with CPython 3.11. All bookings go to one zone, and the stubs also cancel 10%,
reject 1%, and send the three later steps. That is about 1,900 writes/s at 500 bookings/s. Three workers ran attempts. These are the bookings' p50/p99 in ms, in three rounds of 3.5 s that all verified.

| Variant | Round 1 | 2 | 3 | The range's worker; the others |
|---|---|---|---|---|
| Before | 561, over 1% fail | 673, over 1% fail | 588, over 1% fail | 97%; 42 to 47% |
| Only the [step cache](step-cache.md) | 504, over 1% fail | 491, over 1% fail | 565, over 1% fail | 97%; 45 to 51% |
| Only the slots, with the moved cancellations | 70/194 | 228/349 | 72/209 | 84 to 90%; 70 to 75% |
| Both | 68/127 | 59/270 | 36/67 | 70 to 83%; 65 to 78% |

In the trace of a busy range, a trial took about 1 ms per claim, and 0.6 ms without other work in its worker. The profile is flat, and no function has over 6%.

## A hot zone with real members

`production` with 4 apps, 2 dispatchers and 8 fleets at `--scale 0.2`, `--rate 100 --hot-zone-rate 500 --round-trip-ms 5`, on 32 AMD EPYC cores with under 0.6% stolen. Three alternating pairs, all verified:

| Commit | Committed writes/s, of 2,000 | Hot bookings that failed or took over 5 s |
|---|---|---|
| 711abd68 | 754, 918, 884 | 59%, 58%, 49% |
| ff26e2ef: the cache and the first form of the slots | 1,160, 1,032, 1,172 | 39%, 44%, 54% |

A batch's trial took 36 to 41 ms instead of 47, and its votes 56 to 60 ms. The busiest main thread was no longer a dispatcher's but the largest fleet's, at 82 to 86%. ff26e2ef still left
[batches unsettled](step-cache.md#wrong-guesses).

With 6 apps, 16 fleets, `--rate 40 --hot-zone-rate 400` and up to 4.3% stolen, 711abd68 committed 900, 700 and 843 writes/s, and 93404ace 1,098, 996 and 1,252. Of the hot bookings, 35 to 45% and 7 to 31%
failed or took over 5 s. **So with real members on one machine, a zone sustains about 300 bookings/s instead of 220, and not 500.** A batch's trial took 35 ms, and its votes 60 ms. After each refusal the members vote again,
and with three batches open no new trial starts meanwhile.

These are single verified runs of 923738ee with 4 apps and 8 fleets on 16 Xeon cores, at `--rate 100`, as p50/p99 in ms:

| Hot bookings/s | Round trip | Rejected | Hot zone | Other bookings | Cores busy |
|--:|--:|--:|---|---|--:|
| 0 | 5 | | | 32/47 | 16% |
| 200 | 5 | 1% | 52/102 | 37/73 | 70% |
| 300 | 5 | 1% | 137/320 | 66/266 | 78% |
| 300, at c519235f with half of the vehicles | 5 | 1% | 724, and 8% fail | 358/1,837 | 79% |
| 0 | 20 | | | 85/337 | 17% |
| 200 | 20 | 1% | 166/380 | 100/205 | 70% |
| 200 | 5 | 10% | 1,873, and 8% fail | 352, and 1% fail | 61% |

The other bookings include a tenth in the same zone. The run with 10% rejections is far worse than the simulator's model predicts, and its cause was not examined.

## `SKIP LOCKED` with 60 fleets

Against stubs on the same 8 Xeon cores, as p50/p99 in ms, in three alternating pairs:

| Bookings/s | Three workers | Four workers | Four, without `InterleavedBatch` |
|---|---|---|---|
| 1,830 | 39/133, 35/81, 32/63 | 36/87, 34/65, 36/123 | 27/59 |
| 2,196 | 28/65, 53/227, 35/102 | 39/126, 36/88, 38/75 | 29/68 |
| 2,635 | 34/100, 105/865, 74/836 | 44/108, 40/105, 43/85 | 72/391 |
| 3,162 | 51/945, not run, overloaded | 70/133, 773/2,336, 552/1,671 | Overloaded |

An earlier pair had 45/79 at 2,635/s with four workers, and 358/1,506 at 1,830/s with three. On 2 cores, one run had 30/63 at 600/s and 45/616 at 720/s. So four workers sustain
2,200 to 2,600/s, which is about 4x the rate on 2 cores. b4dd146 cannot run against these stubs, and reached at most 400/s [with real members](multi-core-layouts.md).

The check of the stored rows failed after both overloaded steps, because the stubs wait only 6 s for a confirmation. A repetition that told the cases apart found all 13,403 confirmed bookings,
no refused one, and 3,841 of the 3,855 whose outcome the stubs had not awaited.

`InterleavedBatch` stays. Its one run without it saturated a step earlier, and a range's batch needs it for its single round trip. Trial jobs stay for the clients' writes.

## What stands in the way

The main thread is 81 to 89% busy at 1,830/s and 88 to 94% at 2,635/s, since larger batches absorb the load. So its utilization says little about its reserve. It saturates near 3,000/s,
where all processes together use 7 of the 8 cores. These are the shares of its process at 2,635/s:

| Piece | Share |
|---|---|
| The event loop and the channels to the workers, with decoding | 20% |
| The apply | 10% |
| The log: encoding, writes and syncs; its archive and spare segments, in other threads | 9%; 8% |
| The history: 4% to index a commit, and 4% to evict one | 9% |
| TLS and framing for decisions and confirmations | 8% |
| The order of decided commits | 6% |
| The lock table | 5% |
| Opening a `RemoteAttempt` | 1 to 2% |

A lighter record for a remote or queued attempt was therefore not built. Halving this thread's work needs the apply, the decisions and the history to leave it together.
