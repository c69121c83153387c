# The wait for the timestamp order

## Problem

On 76 machines at 1,500 writes/s, a commit at a dispatcher waited 21 ms for its order at the median and 87 ms at p99
([time-table-batches.md](time-table-batches.md)). The goal is that writes which need no paused member keep their p99 within 1.25x, while random members
pause for 50 to 500 ms, once a second. `dejima bench gimlet --random-pauses` first gave 1.92x.

There were two causes:

1. **Timestamps were start times** ([ordering-waits.md](ordering-waits.md)), so each fast attempt waited for the slower ones that had begun before it. A floor
   was requested only after 1.25 usual decision times, and took another round trip. The skeleton's `ordered` variant also orders by arrival and requests floors.
2. **A paused coordinator grants no floor.** Its attempts stopped every commit of their participants until the seal, 130 to 180 ms later. Each standard write needs a dispatcher,
   so one paused fleet stopped a quarter or more of the alliance.

## Options

| Option | Verdict |
|---|---|
| One leader among the witnesses assigns the order | On paper. No commit would wait, but the leader's pause would stop all of them, and each witness set would need its own order. |
| Each frame carries its sender's floor | On paper. The link from a small fleet has too few frames. |
| Witnesses grant floors | On paper. It saves one round trip over a seal. But a witness would have to refuse a record at every ballot, also after a disk loss, and a refused coordinator could only abort. |
| Requesting floors sooner | No gain, for five times the requests. |
| Pushing floors at a fixed age (f7614f72) | Half of the possible gain. The best age depends on the load and on the kind of write. |
| **The time of the proposal as the timestamp, with predicted and pushed floors** | Chosen for cause 1. |
| **Sealing a blocker after one unanswered request** | Chosen for cause 2. A seal is safe at any time, so only its policy is new. |

`model/ordering.pml` has floors that nobody requested. With locks and pipelining as well, that search exceeds the memory limit, so those are checked without them.

## Modelled results

`benchmarks.latency_model` runs the real protocol in virtual time. Here it has 4 apps, 2 dispatchers and 16 fleets at 1,500 writes/s, and each trial and apply
takes another 3 ms, as on PostgreSQL. Each row is one seed of 4 s. Any change alters the random draws, so p99s within about 8 ms do not differ. Latencies are in ms.

| Variant | Standard p50/p99 | Order at a dispatcher | Floors and requests | All messages |
|---|---|---|---|---|
| Before | 65.1/105 | 9.7/38 | 1,712 | 110,233 |
| No order, which is unsafe | 57.0/86 | 0 | 0 | 107,442 |
| Requests after 0.8 decision times | 65.0/111 | 8.4/38 | 8,006 | 119,189 |
| Pushed at an age of 30 ms | 63.4/104 | 7.1/34 | 3,121 | 111,208 |
| At 20 ms | 60.8/98 | 4.3/27 | 7,503 | 115,500 |
| The time of the proposal, with almost continuous floors | 60.1/96 | 0.1/16 | 27,936 | 134,550 |
| With the median voting time as a lead, and no floor at the proposal | 60.9/94 | 4.1/26 | 2,917 | 111,214 |
| With that floor | 60.2/98 | 1.5/22 | 7,761 | 115,465 |
| Only to participants with four attempts | 58.9/92 | 1.6/20 | 5,606 | 113,156 |
| **As built** | 58.6/87 | 1.5/20 | 7,480 | 115,606 |

The last row requested floors after 2.2 lags, and the product does after 2. The p99 of the standard writes that need no paused or slow member, with each change by itself:

| Fault | Before | Floors | Early seals | Both |
|---|---|---|---|---|
| A pause each second, mostly of apps, large fleets and dispatchers | 238 | 234 | 161 | 127 to 134 |
| A fleet's link gains 200 ms, at 1,000/s | 231 | | | 93 |
| An app's link gains 200 ms | 287 | | | 94 |
| An app's syncs take 30 ms | 108 | | | 90 |
| All nodes stall for about 25 ms, twice per busy second, at 1,200/s | 206 | | | 172 and 205 |

The whole `minimal` alliance of 73 peers at 3,000/s, from `python -m benchmarks.latency_model --random-pauses --duration 24`, with 12 pauses per seed:

| | Seed | Standard baseline | Avoiding the pauses | Ratio of the p99s | Hot baseline | Avoiding |
|---|---|---|---|---|---|---|
| Before, b3abd0c5 | 1 | 51/92 | 52/158 | 1.72 | 108/174 | 107/224 |
| | 2 | 51/91 | 53/186 | 2.04 | 108/165 | 107/174 |
| After, 1f569d0a | 1 | 46/89 | 46/95 | **1.07** | 112/164 | 111/172 |
| | 2 | 47/94 | 47/118 | **1.26** | 111/165 | 111/174 |

One seed meets the goal, and one just misses it. Without faults, the standard median falls by 4 to 5 ms, the hot one rises by 3 to 4, and the p99s do not change.

## Real processes

`production` with 5 ms round trips and `--random-pauses`, b3abd0c5 against 1f569d0a. All these runs verified. The cells have the standard p50/p99 of the baseline, and then of the writes that avoid the pauses.

| Machine and load | Before | After |
|---|---|---|
| 8 cores, 15 peers, 300/s; 26eb6763 as the former | 52/103, 54/198 | 45/106, 43/92 |
| 32 cores, 37 peers, 900/s, at most 0.2% stolen | 51/183, 51/197; 48/198, 49/185 | 60/252, 57/130; 49/264, 48/125 |
| The same, noisy | 3% stolen: 749 writes fail | 11% stolen: 207 fail |
| 700/s, after 15 s of warm-up | 1% stolen: 45/89, 48/174. 36% stolen: 6,763 fail. One run exceeded its time limit. | 4% stolen: 53/160, 54/100. 8%: 61/392, 61/537. 11%: 81/362, 62/403. |

So the p99 of the writes that avoid a pause fell from 174 to 198 ms to 92 to 130 ms on quiet machines. **These runs do not establish the ratio.** With 5 s of warm-up,
the baseline includes the cold start, whose first 2 s had a p99 of 563 ms. In the later runs, stolen time inflated it.

A later series did: 19 peers at 300/s on 8 cores, for 48 s after 10 s of warm-up, with seeds 1 to 3. The p99s of the baseline and of the avoiding writes were 115 and 115, 187 and 91, and 100 and 106 ms.
The 187 ms come from one second in which the local writes of many members were slow too, but no read, so probably from the shared disk.

**The median did not improve on 32 cores.** At those rates a dispatcher waited at most 1 ms at the median before the change, too. Its p99 fell from 82 to 105 ms
to 32 to 34 ms. Requests fell by 40 to 50%, but there were 1.0 to 1.2 pushed floors per attempt. Frames and main-thread time stayed within 2% of
those of the neighboring run. No run on 76 machines has been made.

Without faults, at d221ae5a on 32 cores, standard writes took 42/67 ms at 500/s, 54/122 at 900/s and 94/333 at 1,300/s. The order at a dispatcher took 0/6, 0/13 and 1/32 ms of that.
The floor is 22 ms. At 500/s, a dispatcher's trial and apply take 2 and 3 ms, and a booking has three trials in a row. From 900/s on, nearly all of the slowest 1% needed the largest fleet, whose main thread was
75% busy, at times when its reads and local writes were slow too.

## What remains

- A paused coordinator still stops its participants for about 45 ms: twice the lag until the request, as long again until the seal, and two round trips.
- A write that was coalesced with one that needs the paused member waits about 140 ms for the division of its batch. Those were about 0.3% of the modelled writes.
- A resumed dispatcher completes its backlog at once, which delays its neighbors' other work.
- A member that is 20 ms farther than the others is sealed needlessly: 140 seals for 5,431 attempts in the model, none of which aborted one.

## Wrong guesses

- **A seal after 1.5 lags would cost nothing.** Without any fault, it sealed 25 attempts in 5 s. One of those aborted, and that run had a hot p99 of 374 ms instead of 141.
- **One stall per second is a simple budget.** One modelled pause then got no early seal, probably after a needless one. The budget now allows two stalls in a row.
- **A moving average could give the lead.** A resumed dispatcher decides hundreds of late attempts at once, which would make later ones lead by 100 ms. The writes after a pause were slow with that prototype. A coordinator now times one attempt at a time,
  and the timeouts use the lag from a timestamp to its decision, which a late vote does not change.
- **Any open attempt makes a participant busy.** The flag in the vote would then have disclosed its private writes.

## Hot writes

The skeleton starts a batch every 20 ms. The product starts one when the previous one is proposed, so a slow vote also delays the next batch. b3263791 starts
another after 20 ms. Modelled p50/p99:

| Load | Variant | Hot | Standard | Batches |
|---|---|---|---|---|
| Without stalls, before the change of the order | One batch collects votes | 102/151 | 65/105 | 147 |
| | Two | 97/137 | 66/99 | 217 |
| With stalls of 25 ms, two runs each | One | 126/349, 123/222 | 75/205, 74/172 | 199, 205 |
| | Two | 125/429, 120/288 | 77/243, 75/160 | 330, 340 |
| | Three | 127/328, 129/316 | 77/218, 79/213 | 388, 369 |

**It was not kept.** It gains 5 ms without stalls and nothing with them, for 50 to 90% more batches at 19 members. The likely reasons are that a successor aborts with its predecessor,
takes its own round of the witnesses after it, and delays its apply during the trial.

Nothing else was found that the product adds to hot writes alone. Their median is 1.5 to 1.9 times that of the standard writes in the three runs without faults above, and their p99 1.1 to 1.6 times. The
skeleton's ratios on 76 machines were 1.9 to 2.3 and 1.2 to 1.4. With the limits that an overloaded peer now gives its neighbors, they no longer fail first. On 8 saturated cores, none of them failed
at 900/s, against 8% of the standard writes, and 54% against 70% at 1,800/s.
