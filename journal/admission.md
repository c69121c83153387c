# Admission in overload

## Problem

At full size and 3,000 writes/s offered, 1,866 committed, a dispatcher's trials waited 2.4 s, and 40% of the SQL reads failed ([time-table-batches.md](time-table-batches.md)).
Each origin had one limit for all its shared writes, and lowered it while even its fastest commit was 250 ms late ([congestion.md](congestion.md)). That failed both ways:

- A latency shows a queue only after it has formed. At ten times the capacity, a delay of 250 ms means that 2.3 s of work are already open.
- A stall, a slow disk and a cold start raise the latency too. The limit had exceptions for those, and repeated stalls of 460 ms still caused refusals.

Writes without an outcome were the load generator's fault, and not a peer's ([bugs/drain-timeout.md](bugs/drain-timeout.md)). It now also drops an operation
whose timeout has passed in its own pool.

## Options

All three use one criterion to begin: the backlog exceeds some seconds of work, and still grows while work completes. A stall's backlog does not grow once work resumes.
They ran `benchmarks.overload --factor 3 --no-retry --sustainable-rate 400 --duration 10`, once per row, on 8 cores of a busy machine. All runs verified.

| Who measures what | Commit | Committed, of 400/s | p50 of commits | p99 of refusals | p99 of reads |
|---|---|---|---|---|---|
| A. The origin, for each set of its groups: open writes and latency. No new message. | 62544a3d | 82% | 2,082 ms | 5,159 ms | Infinite |
| B. The hub: its queue of trials. It sends a limit. | Before 77fabcfe | 50%, and 89% with a smoothed rate | 2,485; 786 ms | 6,130; 2,855 ms | Infinite; 3,031 ms |
| B, with a shorter target and a share for sessions | 77fabcfe | 97% | 1,337 ms | 5,077 ms | Infinite |
| **C. The hub: all its open attempts, while its trials queue** | 83dae266 | 129% | 355 ms | 932 ms | 794 ms |

**A** was the first guess, because it covers a bottleneck at any depth. But no origin sees the sum. Fifty small routes each stayed below any threshold that Poisson noise permits,
and together held 2 s of work. In the simulator, commits also stop altogether at the onset, since the hub's slow votes give its attempts leads. The origin then cannot tell overload from a stall.

**B** missed most of the backlog. The queue of trials stayed near 120 while writes took 2 to 5 s, because claims wait in the queues of their ranges, and commits for their order.

**C** counts every open attempt, and uses the queue of trials only to tell whose fault they are. The limit falls while attempts take over 200 ms *and* trials queue, and rises otherwise.
So a delay without a queue cannot keep it low, and no base latency has to be estimated. One number for all neighbors is max-min fair: small origins never reach it.
Each process sends its own, and the lowest holds.

## Later changes

| Change | Evidence |
|---|---|
| A client port accepts 32 connections per pass | libuv accepts one. At 10x, requests on new connections to a saturated origin waited 9 to 12 s. Afterwards its p99 of HTTP reads was 154 ms instead of 8,840. |
| A member two hops from the origin refuses by its queue of trials, and not by its open attempts | In the simulator, 84% of its capacity committed before, and over 90% after. |
| The first limit holds while the backlog drains | At 10x it fell from 18 to 2 during the drain, and took 7 s to return. Not measured by itself. |
| A session is checked at each of its first three writes | Bookings first lock a private row, as local writes do, so none was refused before its `COMMIT`. Not measured by itself. |
| Sessions get 30% of a limit | A pool's next transaction arrives just as its last one ends. At 10x, an app admitted 200 sessions and 32 HTTP writes. With 50% it was 162 and 62. 30% was not measured by itself. |
| Half the backlog for 3 s is an overload too | With all nodes on the same cores, fixed SQL pools can bound the backlog below the threshold. Only a model tests this rule. |
| A contention queue refuses late writes only beyond two batches, not one | In the simulator, a stall of 580 ms at 700 writes/s on one row refused 41 before, and none after. |
| A process with under 500 trials waits 1 s longer | Its first writes compile. Only a model tests this rule, and it leaves the known issue of a slow, cold member. |

## Result

`benchmarks.overload --cores 1 --scale 0.2` on 32 quiet cores, one verified run per row. "Before" is a5bf87bb, which is the same tree with the former admission and an earlier
generator, and without the later changes. The search gave 300/s, because one step at 360/s had a p99 of 1.4 s. That understates the capacity: the steady part of the 3x burst committed about 470/s.

| Burst | Admission | Committed/s | Of 300/s; of 470/s | p50 of commits | Refusals, p50/p99 | p99 of reads | p99 from 2 s after |
|---|---|---|---|---|---|---|---|
| 3x | Before | 312 | 104%; 66% | 1,645 ms | 10/6,141 ms | Infinite | 2,969 ms |
| | Now | 451 | 150%; 96% | 353 ms | 5/581 ms | 294 ms | 45 ms |
| 10x | Before | 118 | 39%; 25% | Infinite | 25/7,202 ms | Infinite | Infinite |
| | Now | 361 | 120%; 77% | 345 ms | 8/876 ms | 719 ms | 48 ms |
| 3x with retries | Now | 339 | 113%; 72% | 810 ms | | 2,418 ms | 2,303 ms |
| 10x with retries | Now | 292 | 97%; 62% | 1,602 ms | | Infinite | 4,185 ms |

With the other nodes on 7 cores of a saturated machine, 3x of 518/s committed only 68%, and 67% with retries, and over 1% of the reads failed. With all nodes on the same 8 cores at 1,200/s, 690/s
committed and a quarter of the reads failed, with sessions at 50% of a limit. The origins then lack the CPU time for reads, local writes and refusals, and their clients' SQL pools fill.

## Surges

A stall and a slow machine raise the backlog, but not the arrivals. So a process may limit its neighbors at a quarter of the usual backlog, if its arrivals are twice its peak throughput
in two consecutive windows of 0.1 s. The last 2 s must also have more arrivals than the 2 s before, which excludes those that another member's stall has delayed.
A worker that gets further slots forgets its arrivals.

`benchmarks.overload --cores 1 --scale 0.2 --no-retry --sustainable-rate 300 --duration 15`, alternating, with 3x on 12 cores beside 10x on 20. All runs verified.

| Run | Stolen | 3x: committed, p99 of refusals and of reads in ms | 10x |
|---|---|---|---|
| Before | 31% | 57%, 5,848, infinite | 52%, 5,949, infinite |
| Surges | 16% | 114%, 465, 468 | 108%, 5,182, infinite |
| Before | 0.2% | 122%, 560, 363 | 122%, 3,934, 3,816 |
| Surges | 0.1% | 124%, 218, 55 | 107%, 2,306, 2,184 |
| Before | 2.7% | 99%, 1,263, 1,181 | 87%, 5,174, infinite |
| Surges | 0% | 123%, 492, 355 | 137%, 2,157, 1,983 |

Only one run of the former code was quiet. Two conditions were added after these runs: the slots, and that the arrivals are also twice the window's own throughput.

## Shedding the onset's backlog

The 0.2 to 0.3 s that a surge's detection takes admit 2 to 3 s of work at 10x. That work holds the SQL connections. In a trace at 3x, nearly all slow refusals and reads were
on the SQL port, and arrived before that backlog had drained. One window cannot tell a surge from a single burst, which should commit.

So at a member's first limit, `BacklogShedder` aborts the origin's newest attempts beyond it, unless that member has voted on them. It uses the abort of a client's timeout, and no new message.
The member's controller ignores such ends for 0.5 s. Otherwise it would take them for capacity, and miss the surges of the next ten minutes. Its other processes still count them.
In 500 simulated seeds that shed at every second tick, 26,000 shed writes caused no violation.

`benchmarks.overload --cores 1 --scale 0.2 --no-retry --sustainable-rate 200 --duration 8` on 32 quiet cores, three alternating runs each. All verified. The dispatchers commit about 450/s, so the bursts are 1.3 and 4.4 times their capacity.

| Offered/s | | Committed/s | p99 of refusals, ms | Of reads | Of commits |
|---|---|---|---|---|---|
| 2,000 | Before | 366, 318, 298 | 239, 607, 1,099 | 147, 436, 775 | 2,286, infinite, 4,073 |
| | Shedding | 410, 368, 380 | 342, 210, 664 | 69, 30, 334 | 1,383, 1,052, 1,811 |
| 600 | Before | 398, 458, 236 | 684, 201, 4,786 | 291, 10, 1,479 | 1,797, 877, infinite |
| | Shedding | 212, 392, 392 | 5,060, 211, 146 | 570, 14, 24 | Infinite, 1,557, 2,855 |

At 600/s, one run of each committed only half, and some writes timed out. That is the first overload of each cluster. I did not find its cause.

## What stands in the way

- **The onset.** A shed write has waited for the detection, so its refusal takes 0.2 to 0.3 s. In each run, 350 to 700 of about 14,000 refusals were of that kind. Only a detection within 100 ms would meet the goal, and that would refuse single bursts too.
- **Retries.** Clients repeat a refused write until its timeout, so the offered load stays above the capacity for 5 s after the burst. The p99 was normal after 5 and 7 s. Admitting first attempts before
  repetitions would spare new writes the refusals, but the repetitions would still keep the member busy, with attempts of 200 ms against a normal p99 of 45.
- **The SQL port's refusals cost round trips.** A refused session has run `BEGIN` and a statement or two. A client with one pool for reads and writes then queues its reads behind those.

Full size, attempt workers under overload, and a stall's effect on refusals on real noisy machines were not measured.
