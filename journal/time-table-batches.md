# Where the time goes with batched claims and compiled plans

## Question

`production` at full size collapsed at 1,500 writes/s ([time-table-b4dd146.md](time-table-b4dd146.md)). With the deferral repaired,
batches at the owner of a range, compiled plans and digests in the database: does it sustain 3,000/s, what limits it next, and how long
do the first start and a comparison take? One machine cannot tell: the data has 84 GB, and 76 nodes saturate 32 cores far below that rate.

## Method

8276ad74, `production` at full size, on 76 machines of the same sizes as in the first table, 5 ms apart. CPython 3.14, PostgreSQL 15,
default settings, six generator processes on one more machine. Each row is one run of 15 or 20 s after 8 s of warm-up, in the order
1,500, 3,000, 1,500, 300, hot zone. **Every run verified.** b4dd146 did not run on these machines.

**The machines were much noisier than those of the first table.** 13 to 16% of all CPU time was stolen. At 3,000/s it was 63% and 54%
at two apps, 59% at a witness, and 17 to 37% at three dispatchers. The skeleton's p99 at 3,000/s was 494 ms, against 171 ms then. So
only the ratios to the skeleton compare with that table, and the skeleton itself varied by 2.2x within five minutes.

## Against the limit

The floor is about 22 ms: seven hops, the client's round trip and three syncs. Latencies are p50/p99 in ms. The skeleton's are
medians of four slices of 3 s, run between the loads.

| Offered/s | Committed/s | Standard | Bookings | Hot | Skeleton: standard; hot |
|---|---|---|---|---|---|
| 300 | 305 | 88/216 | 94/237 | 150/337 | At 700/s: 80/269; 186/382 |
| 1,500 | 1,505 | 120/418 | 131/457 | 204/676 | 122/396; 257/489 |
| 1,500 | 1,505 | 167/921, and 0.2% fail | 186/1,372 | 465/1,059, and 0.5% fail | 73/178; 140/235 |
| **3,000** | **1,866** | 1,138, and 33% fail | **56% fail** | **73% fail** | **179/494; 353/607** |
| 300, and `--hot-zone-rate 500` | 1,172 | 216, and 21% fail | 52% of that zone's fail, and 2% of those listed as `book` | 221/413 | |

At 1,500/s, b4dd146 had a standard p99 of 2,483 ms or worse, on quieter machines. That collapse is gone, but bookings still fail
before the other standard writes. **3,000/s is still not sustained**, and more hot writes fail there than the 28% of the first table. Whether that is the
stolen time or a regression is not known: a hot batch waits for 19 members, of which two had under half of their cores.

## Phases

From the peers' traces. "First" is the first run at 1,500/s.

| Phase | First: app as coordinator | First: dispatcher | 3,000/s: app as coordinator | 3,000/s: dispatcher |
|---|---|---|---|---|
| Wait for a trial | 0.1/16 | 0.1/12 | 4/87 | 1/**2,392** |
| Trial | 9/64 | 4/56 | 50/442 | 21/729 |
| Sync of the vote | 4/27 | 2/16 | 17/173 | 8/173 |
| Other members | 18/105 | 27/112 | 68/**3,269** | 72/997 |
| Witnesses | 9/25 | | 19/144 | |
| Order | 8/68 | **21**/87 | 77/605 | **153**/827 |
| Sync of the commit | 2/13 | 2/15 | 6/135 | 7/99 |
| Apply | 4/36 | 4/39 | 19/416 | 23/880 |
| Confirmations, at the origin | 28/153 | | 153/1,544 | |

## What the machines did

CPU ms per committed shared write, summed over all machines. The first table has 9.5, 7.5 and 6.9 at 1,500/s, on other processors.

| Rate | Main threads | Workers | PostgreSQL | Cores busy, with stolen time | Stolen | Main thread: median node, 90%, last | Skeleton's nodes |
|---|---|---|---|---|---|---|---|
| 1,500, second run | 9.6 | 7.1 | 6.4 | 38% | 15% | 11, 48, 71% | 5.5 |
| 3,000 offered | 10.5 | 7.7 | 7.1 | 47% | 16% | 17, 59, 92% | 4.1 |

Sending and disk time were not measured apart. The samples of the first run covered only 6 of its 20 s, and its report showed a third of the
CPU time without a remark. A report now says so.

## Why the last ones were last

1. **A slower machine.** The dispatcher with the most stolen time sent the last confirmation for 43% of that wait in the first run, and
   for 57% at 3,000/s, where it also had 46% of the wait for the last vote.
2. **Waiting for others.** The order is the largest local phase at a dispatcher, already at 1,500/s: 21 ms against 4 ms for its trial.
   A commit waits there for earlier undecided attempts, so a stalled member delays writes that do not need it. The runs up to 3,000/s made
   167,000 floor requests and 38,600 leads for 115,000 attempts.
3. **More work on one thread.** `dispatcher_1`'s main thread is 71% busy at 1,500/s and 92% at 3,000/s, while its machine has idle cores.
   One trial worker still runs all claims ([multi-core-layouts.md](multi-core-layouts.md)).
4. **Overload holds the SQL connections.** At 3,000/s, 40% of the reads on the SQL port failed, and the generator waited up to 29 s for a connection.
5. **In the hot zone,** a batch took 53 ms for its trial, 68 ms for the votes and 53 ms for its order, at the median of 12 samples. The zone committed
   about 240 claims/s, and refused the rest after 500 ms. The other zones' later steps kept a p99 of 320 ms, against about 216 ms without it.

## Other operations

| Operation | Half of the peers | 90% | The last | b4dd146 |
|---|---|---|---|---|
| Loaded and started | 11 s | 76 s | 169 s | |
| All its groups take writes | 190 s | 204 s | 204 s | 6 to 12 minutes |

`cluster up` exited 0 at all 76 nodes, **35 s** after the last database was loaded. The idle `dejima verify` compared 272 million view rows in **42 s**.
`bench report` took 44 to 69 s, against 4 minutes.

## Against b4dd146 on one machine

Three alternating pairs on 32 cores, b4dd146 against 653a1544, with `--apps 4 --dispatchers 2 --fleets 8 --rides-per-vehicle 1`, 12 s each
and no delay. All verified. The stolen time was at most 0.3%, except where a cell gives it.

| Load | Version | Committed/s | Standard | Hot |
|---|---|---|---|---|
| `production --scale 0.1 --rate 1200` | b4dd146 | 889, 757 (10% stolen), 859 | 3,977, 5,310 and 4,058 writes fail | 296/712, 629/infinite, 317/640 |
| | Now | 1,184, 1,193, 1,172 (3% stolen) | 73/262, 74/302, 163/1,216; none fails | 102/263, 110/300, 241/600 |
| `minimal --scale 0.02 --rate 2500` | b4dd146 | All | 34/74, 32/72, 54/119 (3% stolen) | 54/101, 51/95, 81/159 |
| | Now | All | 36/73, 34/68, 49/110 | 55/111, 52/94, 75/162 |

Hot writes are no slower here. The nodes of `minimal` used 133, 129 and 136 CPU seconds before, and 133, 130 and 137 now.
