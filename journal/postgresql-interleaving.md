# Sharing PostgreSQL round trips between steps

## Problem

The lookahead of [postgresql-throughput.md](postgresql-throughput.md) guessed a step's statements, so it restated the step
runner. It could not guess a statement that depends on a result, such as the lookup of the vehicle that a claim has picked,
and any function with an exception handler switched it off. It is in befe0ab.

## Options

| Option | Verdict |
|---|---|
| A compiled statement plan per share | Not built. Retries, PutGet checks, predictions and lock lookups branch on results, so the plan would again be a second step runner. |
| Learn each step shape's statements, and where their parameters come from | Not built. It fails on the same claims, and a miss wastes the rest of a batch. |
| Run the step runner on guessed results until the guesses hold | Not built. Each step's Python code would run at least twice. |
| A greenlet per trial, each in its own transaction in every round | Not built. Every round would replay the trial's earlier writes. |
| **A greenlet per step, all in one transaction, validated by lock sets** | Chosen. Lock sets already say when two executions commute. |

A step waits for the earlier steps with which it is expected to conflict: those with the same incoming key, or the same
`FOR UPDATE` range in their first statement. If the predecessor's pending statement usually ends such a step, the successor's
first statement goes in the same round. A wrong expectation invalidates results, and those steps run again in the order
that their actual locks demand.

## Result

Round trips for bookings of the `production` profile at a dispatcher. One booking has three statements. Of the 32
bookings of the ordered dispatcher, nine were in one zone.

| Claim | One after another | 8 trials | 8 steps of a trial | 32 trials | 32 steps |
|---|---|---|---|---|---|
| `SKIP LOCKED` | 3 each | 3 | 3 | 3 | 3 |
| Longest wait first | 3 each | 6 | 5 | 27 | 19 |

The machine had a load average of 15 on 8 cores, so CPU times varied by 2x between runs. With `SKIP LOCKED`, two runs gave
610 and 1,270 us of server time for a single booking, and 390 us per booking for 32 trials in both.

## What it costs

- **Steps with several statements on one row** take a round trip for all but one of their statements, where the lookahead
  took one per batch. The airport needs about two per hot write. Relays are unaffected, because they copy cached rows.
- **CPU time where the lookahead was right.** In `benchmarks.engine chain --database postgresql --batch-size 32`, the five
  trials of a write took 176 us against 153 us at befe0ab (one pair of runs, which includes other changes of this release).
  The first version took 330 us against 182 us. It created a greenlet per step (15 us, against 1.7 us for reusing one),
  estimated the locks of every statement, and validated batches that had run in serial order anyway.

## What went wrong

- The test for a write of a whole table also matched the intention lock of `FOR UPDATE`. Every batch with an ordered claim
  fell back to single steps: 96 round trips for 32 bookings. Only counting them in a running cluster showed it.
- Lock sets do not cover session state. Three putbacks that each called `currval` after an insert all got the last value.
  A rule, default or trigger that calls such a function now runs alone.
- A step that only replays a session's operations was written to the server to test it. Replay on a table with triggers
  switches `session_replication_role`, which discards all cached plans, so that test is gone.

## What remains

A trial that continues uncommitted operations still needs that switch: 6% to 10% of the steps at dispatchers and apps in a
saturated run. A booking's second trial at its app is one. With one predecessor, a dispatcher's booking took 3.3 ms
of server time instead of 1.4 ms. Such trials share one switch, with their base as a first step: eight ordered claims took 2
round trips and 5.3 ms of server time together, against 16 and 14.8 ms one after another (medians of 15).
Neutralizing the member's triggers with a last BEFORE trigger would
keep the plans, but adds a trigger to every write and runs the member's code twice. It was not built.

Unbatched, a shared write of `production` took 5.8 to 7.5 ms of server time in 11.5 round trips over its 4.6 members. A profile
of the server was flat: 13% in context switches, and no other function above 4%. Statements without a join for one or two rows
took an apply from 0.76 to 0.67 of a trial's server time.

## The host of a hot row

The two round trips per hot write were fatal. On 76 machines at 0988790, `minimal` on PostgreSQL committed about 130 of 500 hot writes per second, where befe0ab
committed all: each round trip waits for a pass of a busy event loop. `CheckedCopyRunner` now evaluates the predictions and copies of a batch on cached rows, and sends
the `reject` rules of all steps in one round trip. A rejection costs one more. Lock sets tell whether a rule has read a changed row, and the batch then runs as SQL.

That was not enough: 080240d still committed only 2,173 to 2,860 of 3,000 writes per second. Three more cases had been cheap under the lookahead.

| Case | Before | Change |
|---|---|---|
| An origin has more than one step in nine, or its row cache was just cleared | The whole batch ran as SQL: 116 ms of CPU time for 128 steps | Batches that repeat a row always use the cache: 6 ms |
| An origin's own step | 3 round trips | 1, because the delta supplies the before image |
| One step of a turn is refused, so every later one has a wrong before image | Each ran as SQL and failed: 460 to 1,000 ms for 240 steps. The backlog made the next turn as large. | Only the first mismatch of a row runs |

With the first two (a630ff2), two of three runs still refused 24% and 60% of the hot writes. A trace of every turn then showed the third. With it (27c952b), three of three
runs committed everything, at a standard p50/p99 of 120/393 ms against 91/165 ms at befe0ab. They had 335 turns against about 750, and 905 wounded attempts against 159.
That gap is not explained. The first guess, the time limit of a batch, was wrong.

## Fewer switches of the replication role

`pg_stat_statements` on a small `production` alliance showed that 7% to 40% of the executions of the main putbacks were planned again, against 1% to 3% at
the one member without switches. A trace of every round trip found these causes:

| Cause | Change |
|---|---|
| An ordered claim on its predecessors | [No replay](ordered-claims.md) |
| A session's commit needs a view lookup of a table that it did not write | A query replays only if it can read an unsent operation's table. |
| A refused step read its rows again after its rollback, only for their locks | It takes the locks without the query. |
| A statement that ends four steps in five was presumed to end the fifth, and sent with its `ROLLBACK` | One such miss suspends the presumption for 64 steps. |
| A putback on top of the client's own operations, as in a booking's second trial at its app | It still switches, but on a connection of its own. |

In an unbatched loop, with server time relative to that of a dispatcher, the second change saved 18% and 5% in two runs at the fleet with a join view.
The second and the last together saved 12% at the apps in one run. The machine was busy.

Replaying an insertion with its audit trigger on would remove the app's switch too. It was not built: that trial runs beside the fleets' trials and not
before them, and the server would hold rows that no operation describes.

## Claims of concurrent jobs

With two jobs in flight, `benchmarks.dispatcher --skip-locked --fleets 2` restarted a batch's transaction up to nine times, and bookings waited for each other's vehicles.

- A job kept its list of held keys from before another job's claims had moved into the lock table.
- A claim that was sent before another job had registered its rows, and ran after that job's rollback, took the same row. A batch with claims now waits until no
  other claim is in flight, for at most 50 ms. Writing claims then need no `OFFSET`.

One verified run each on 8 cores, which both saturated: 514 bookings/s with 229 lock waits and 5% refused before, and 629/s with 10 and none after.

The filter of held keys grew with the load, so it now omits the rows that were claimed in other zones. With 250 held vehicles and batches of 32, a booking took
325, 378 and 360 us of server time, against 471, 452 and 539 us in alternating runs.
