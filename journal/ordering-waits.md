# Which timestamp to propose

## Problem

On 76 machines at 3,000/s, the mean time from decision to apply was 34 ms at an app and 54 ms at the largest fleet, against
6 ms at an idle fleet. A decided commit waits for every undecided attempt whose lower bound is smaller.

With wall-clock proposals, a commit's timestamp is the time of its *last* vote, and a blocker's bound at its origin is the time of
its *first*. So each commit also waited for attempts that began up to two hops after it, plus any clock difference.

## Options

| Option | Verdict |
|---|---|
| Request floors early | Two requests per commit at 3,000/s, and a collapse under load ([congestion.md](congestion.md)). |
| Let every frame carry a floor | On paper: the timestamp becomes the time of the proposal, which is later still and has more blockers. |
| Propose a learned lead into the future | On paper: the maximum of noisy estimates feeds back and grows. |
| **Chosen:** every participant proposes the attempt's start time | The bound equals the final timestamp, so a commit waits only for attempts that began before it. |

Safety seemed to need only a proposal above every decided timestamp; see "A violation" below. Three details matter for speed:

- An attempt that arrives late, such as a pipelined batch, proposes the present minus half the usual decision time.
  Its start time would block everything behind it.
- Peers adopt the fastest clock that they hear of as an offset. Floors are excluded, or their lead would accumulate.
- An origin raises the floors of its own attempts at once, since that takes no message.

## Result

The means fell to 20 and 34 ms. That run also had a longer warm-up and a cheaper TLS layer on the client port, and
identical runs on those machines differ by 20%, so the gain of this change alone is not established. What remains at the
largest fleet is mostly the length of its event-loop pass.

## How much the order still costs

At 8d73672 the 76 machines gave a p50 of 47 ms and a p99 of 83, and nearly all the latency that load added came after the
decision. The guess was that better timestamps would lower the p99. Identical runs there differ by more than any expected
gain, so the variants ran in `python -m benchmarks.latency_model`. It runs the production protocol in virtual time. Its two
noise constants were fitted to those machines, so its agreement with them proves nothing.

Modelled p50 and p99 in ms. The variants are in commit 4c3d5a6.

| Variant | Standard | Hot | Others, when one app's syncs take 30 ms |
|---|---|---|---|
| **Kept:** start times, and floors after 1.25 usual decision times | 47, 81 to 84 | 96, 132 to 140 | 57, 108 |
| No order at all, which is unsafe (one run) | 39, 81 | 97, 144 | 39, 103 |
| Floors after 2.5 times (last column: 2) | 47, 82 to 84 | 94, 133 to 144 | 74, 133 |
| The same, with timestamps that lead by the usual voting time of the statement, and no early floors for own attempts | 45, 80 to 83 | 97, 136 to 150 | 60, 110 |
| Leading timestamps with the kept floors | | | 51, 109 |
| Commit records to two of the three witnesses | 49, 81 to 85 | 99, 143 to 145 | |

The first two columns are three seeds, and the last is one. The guess was wrong: the order costs 8 ms of the median and
nothing measurable of the p99. The tail comes from stalls in the eleven or so passes on a write's own path.

Later floors looked free, and cut the requests from about 8,000 to 1,300 in overloaded runs on 8 cores. They were
landed (0c37894) and taken back once the slow member was modelled. Two witnesses would save a tenth of the frames, but a
witness failure would then stall commits until a timeout.

Both later ran on real processes, switched at random each second within one cluster, for 162 s each. Ratios of p50 and p99 to the kept design:

| Variant | 8 cores, 1,800/s: standard | Hot | 32 cores, 6,000/s: standard | Hot |
|---|---|---|---|---|
| Floors after 3 usual decision times | 0.95, 0.95 | 0.89, 0.92 | 1.00, 1.00 | 0.93, 0.97 |
| Commit records to two witnesses | 0.92, 0.87 | 0.92, 0.91 | 0.92, 1.01 | 0.97, 0.98 |

The standard errors are 0.04 and 0.07. A tenth on saturated cores does not pay for their cost under faults.

## Upper bounds for a shorter path

Before building a protocol with fewer steps, the model ran with those steps made free, which is unsafe. Modelled p50 and p99 in ms at
bdc22a7, one seed and 6 s each.

| Variant | Standard | Hot |
|---|---|---|
| Unchanged | 47, 79 | 93, 129 |
| No sync before the apply | 46, 82 | 93, 148 |
| Decisions take no time, as if the witnesses told each participant at no cost | 44, 82 | 87, 135 |
| Both | 41, 78 | 85, 143 |
| Every CPU cost halved | 35, 54 | 66, 95 |
| All three | 30, 55 | 60, 91 |

Neither step moves the p99, so neither was built. Only CPU time does, and half of it would still miss 2x of the floor.

## Timers

A blocked commit used to check for slow blockers every 2 ms, and an idle peer ran all its tick handlers as soon as it got work.
There were 3.3 timer wake-ups per write. 90c57b7 computes the exact time of the next request, and skips the first ticks of new
work. Its gain was not measured by itself, and the p99 on 76 machines did not change.

## A violation

At e16ed92 the history checker found two peers that applied two commits in opposite orders. It needed no fault, and
d01b78e has the same bug. A late attempt proposes the present minus half the usual decision time. A burst of slow decisions
raised that estimate between two revisions, so the second proposed 214 us less than the first, and committed there. The peer
still took the first proposal as the lower bound, and had released another commit below it. Two of 107,346 prepare records had such a proposal.

A revision now proposes at least what the earlier ones did. The Spin model has no such estimate, so its proposals never
decrease. 100,000 simulator seeds missed it, because the simulator looked only for the inversion itself. It now checks every vote.
