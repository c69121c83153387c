# A member that loses part of its CPU time

## Problem

At full size, one app of eight lost 37% of its CPU time. Then 14% of the hot writes and 0.9% of the standard ones failed
([time-table-workers.md](time-table-workers.md)). Even the best run refused 0.3% of the hot writes.

## Hot writes

Each needs all eight apps, and the queue's host runs one turn at a time. A turn had at most 256 steps, so 500 writes/s needed turns under 0.5 s. One over
0.6 s made the next ones smaller, although a slow member delays a turn whatever its size. The backlog that counted as overload shrank with them.

In the simulator, one member takes a fixed time per turn and a time per step. Failed writes in the 10 s that follow the first 6 s:

| Per turn, per step | Offered/s | 256 steps, 0.6 s | 1,024 steps, 1.2 s, by the best rate of 16 turns | **1,024 steps, 1.2 s, by the last two turns** |
|---|---|---|---|---|
| 0.35 s, 0.5 ms | 500 | 36% | 0 | 0 |
| 0.3 s, 1.4 ms | 500 | 38% | 0 | 0 |
| 0.7 s, 0.5 ms | 500 | 90% | 24% | 42% |
| 0, 10 ms: an overload, in which 67% must fail | 300 | 89%, a fifth of them by timeout | 93%, a third by timeout | 64%, none by timeout |

The best recent rate was the first guess, because it bounds the time per step from above. But it outlives a member's slowdown by 16 turns of 3 s.
The former limit also oscillated between 59, 118 and 236 steps: any turn within the time counted as proof that the largest size fits. A turn now grows only
by the factor that would have filled 1.2 s.

## Real processes

`benchmarks.slow_member` stops all processes of one app of four, with its database server, for a part of each 20 ms. These runs had 750 writes/s on 8 cores, of which
460 were hot, because the mix was changed to give an app the hot load of the full size. The app needs 0.31 cores for its main thread when nothing slows it. Latencies are p50/p99 in ms.

| It runs for | Hot | Standard, without it | Through it | From it |
|---|---|---|---|---|
| 100% | 29/71 | 21/53 | 22/56 | 28/60 |
| 30% | 103/229 | 19/40 | 66/166 | 118/360 |
| 20% | 322/750 | 20/64 | 166/384 | 292/817 |
| 14% | 787/1,750 | 19/111 | 372/786 | 1,108, and 1.5% fail |

At 13%, three variants alternated in one cluster, for 10 s each. All verified.

| Variant | Failed of 4,600 hot writes | p50 through it | p99 without it | Failed of 200 from it |
|---|---|---|---|---|
| 256 steps, 0.6 s | 12, 2,179, 80 | 459, 834, 513 | 140, 1,284, 181 | 14, 82, 26 |
| **1,024 steps, 1.2 s** | 42, 0, 0 | 426, 573, 598 | 244, 228, 181 | 21, 13, 25 |
| Also, a turn waits for the apply of a decided one with 16 steps or more | 0, 0, 311 | 396, 327, 371 | 174, 154, 169 | 26, 17, 18 |

In the run with 2,179 failures, the app got a fifth less CPU time than in the others. The last variant was not kept. A turn's trial delays the apply of its predecessor, and so of all later commits, for
10 to 24% of the time. Avoiding that helps the writes through the app, but lengthens each turn, and did not save the app's own writes.

## Repeated stalls

A member that stopped for 0.3 s of each 1.2 s caused no failure, but the *median* of its writes was 190 to 370 ms, although most meet no stall. Three pongs over 180 ms within 5 s
counted as retransmissions, so its link seemed lossy, and each of its writes got a [lead](leads.md). A process now notices that it has missed a timer, and says so in its next pongs.
Such a pong, or one that waited for the receiver's own stall, is no retransmission.

`benchmarks.slow_member --rate 500 --period-ms 1200 --share 0.75 --duration 20` on 16 quiet cores, three alternating runs each. Medians of p50/p99 in ms:

| Member | | Hot | Standard, without it | Through it | From it |
|---|---|---|---|---|---|
| An app | Before | 196/512 | 32/206 | 184/476 | 368/697 |
| | After | 44/441 | 27/67 | 37/417 | 42/417 |
| A dispatcher | Before | 244/583 | 36/163 | 216/623 | |
| | After | 86/517 | 35/181 | 54/525 | |

The one cell without a gain ranged from 159 to 172 before, and from 142 to 285 after. An idle process has no timer to miss, so its stalls still count.

## The latency of hot writes

With the larger turns, three full-size runs of d44750b9 had no failure, although apps lost 27 to 35% of their CPU time. But hot writes took 355 to 427 ms at the median, against 116 at
1,500/s, and 117 and 173 for the skeleton. At the airport, a turn took 106 to 174 ms on average, of which 78 to 140 were the wait for votes, and only 5 to 13 the order. A write waits for the rest of one turn,
runs in the next, and awaits the slowest apply. It is also more likely to arrive during a long turn.

These variants ran in random order within one cluster, for 6 s each, at 700 writes/s of which 380 were hot. Medians of six runs on 16 quiet cores, as hot p50/p99 in ms:

| Variant | The app runs for 30% of each 20 ms | For 42% of each 100 ms | `latency_model` at 3,000/s, one app with twice the costs and with stalls; one seed |
|---|---|---|---|
| **Unchanged** | 158/362 | 144/282 | 207/485 |
| The host starts its next turn halfway through a slow one (150fe271) | 186/471 | 125/283 | 191/594 |
| The same with three turns at once | 209/492 | 128/295 | 169/441 |
| Floors lead by an eighth of an attempt's lateness, not by half | 170/347 | 132/235 | 254/657 |
| No leads | 181/456 | 134/265 | 269/856 |

None was kept. The unchanged p50 ranged from 138 to 235 in the first column, and from 130 to 150 in the second. I expected overlapping turns to save a quarter. They save a tenth beside stalls, and
lose beside a member that lacks CPU time. The likely reason is that it runs the turns' trials one after another, and none during the apply of a predecessor.
A standard write through that member took 100 and 80 ms, so only about 60 ms of a hot write's median are due to its queue.

Early seals make a slow coordinator repeat writes, so I also limited them by aborted attempts instead of by stalls. In the model, with three seeds, that lowered neither their number nor any latency.

## An origin whose clients' pools fill up

In ten minutes at full size, a fleet that had lost 60% of its CPU time was the origin of 93% of the failures ([time-table-tails.md](time-table-tails.md)). Confining `fleet_1` to 45% of one core reproduces that
(`benchmarks.slow_member --member fleet_1 --share 0.45 --slow-cores 1`). It needs 0.8 cores. I expected the overload to be detected late. It was not detected at all, and there was none:
with larger batches the fleet still committed 80 to 90 of its own writes per second, at about 350 ms each.

But its client has 20 SQL connections, which suffice for transactions of 330 ms. Beyond that, the backlog forms in the client, where the peer cannot see it. Once that queue is as long as the timeout,
every transaction and every query of the pool runs, and all of them too late. SQL goodput fell to 0 of 48/s, while HTTP writes all committed. The generator repeats a failed step, so the offered rate
then rises by up to 70%, and it stays there for a while after the cores are back. That explains the 60 s.

Fixed limits, set by hand in one cluster, one interval of 7 or 8 s each, or two:

| Limit | Own writes committed/s | p50 of refusals, ms | Its reads and local writes |
|---|---|---|---|
| None | 42 to 82, and falling | 5,200: they are timeouts | Up to 40% fail |
| `AdmissionLimit` of 40; 20; 10 | 38 to 49; 29 to 33; 37 | 5,000; 3,400; 1,900 | Up to 25% fail; at 10, none |
| At most 16 open sessions of 20 connections | 81, 85 | 240 | None fails, p50 91 to 142 ms |
| 14 | 87, 89 | 61, 78 | None fails, p50 19 to 30 ms |
| 12 | 74, 80 | 67, 81 | None fails, p50 21 to 26 ms |

So the first guess, to let `BacklogMonitor` notice this state, would have halved the goodput. Refusing HTTP writes lowered the latency only from 364 to 244 ms, because batches shrink until the CPU is saturated again.
That limit also let 20 probes per second through. A session that is a probe runs all its statements before its refusal, and those alone filled half of the pool. An origin that is itself overloaded now runs two per second.

`PoolLimiter` refuses only sessions. At 70% of the connections, the pool kept a backlog of 1 to 3 s on a slower day, because a refused session also holds its connection for 130 to 250 ms. So the limit is 60%, and falls with slower commits.
A closed loop looks exactly like a full pool, and has no backlog. Only its history tells them apart, so a pool must first have had spare connections.

The last 9 s of a slowdown of 27 s, in alternating runs on 8 cores of a busy machine. The first run with the limiter had 70%.

| | Committed/s | Commits after their timeout | p99 of commits, ms | Failed reads and local writes |
|---|---|---|---|---|
| Before | 73, 71, 81 | 85, 125, 124 | 4,912, 4,703, 4,969 | 5%, 16%, 11% |
| `PoolLimiter` | 81, 87, 79 | 0 | 3,047, 881, 1,588 | 0 |

The p99 of writes that avoid the fleet was 100 to 140 ms before, and 140 to 169 after, against 105 to 230 without a slowdown. No write through it failed in either case.

On a machine with slower cores, 40% of one core did not even suffice for the fleet's incoming writes. `AdmissionLimit` then falls to 2, and about 20% of the writes through it are refused. In three alternating runs,
4 to 14% of its own writes committed before, and 14 to 17% with the limiter at 70% and the former probes. A quarter of its reads still failed: refusals take so long there that they fill the pool by themselves. A refusal in the port's worker, without the main process, was not built.

## What stands in the way

The first guess was that a slow member should serve incoming attempts before its own new writes. But those already take a third of the time of its own, and the writes that avoid it hardly wait.
Only its own fail, and only once its main thread *and* the worker with its SQL port are at least 85% busy. A session then takes over a second, the client's pool is sized for 0.2 s,
and operations time out in that pool. A lower priority would fail more of them. The profile of the main thread was flat: no part had over 15%.

At full size an app needs 2.4 of its 4 cores, so a loss of 37% leaves no slack. Only less CPU time per write, or a larger machine, avoids those failures.
