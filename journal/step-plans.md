# One round trip per trial

## Problem

The goal is a `production` write that takes 0.6 of the CPU time that it took at b4dd146, PostgreSQL included. The first guess was
that the general step runner is the largest part, and that straight-line code for each share would make a trial two to three times cheaper.

A CPU-time sampler in every node and `perf` on the server said otherwise. These are the milliseconds per shared write at 250/s, with 2 apps,
2 dispatchers and 8 fleets on 8 cores (CPython 3.11, PostgreSQL 15, one run at the start of this work):

| Part | ms | Share |
|---|---:|---:|
| PostgreSQL | 5.4 | 27% |
| Trials: the step runner with its locks, deltas and checks | 1.0 | 5% |
| Trials: libpq, capture and socket waits | 1.0 | 5% |
| Trials: the schema probe, and the code around each job | 1.5 | 8% |
| Applies and other jobs | 1.1 | 6% |
| Protocol, TLS, log, SQL port, HTTP and event loop | 9.5 | 49% |

So a step runner that cost nothing would gain 5%, and database work that cost nothing would barely halve the total. No function exceeded 3%.
A process runs each function once per wake-up, with cold caches, so a call takes over 2 µs on average whatever it does. What can be removed
is round trips, and functions that find nothing to do.

## Options

| Option | Verdict |
|---|---|
| Generated code that replaces the step runner for common shapes | Not built. Of the runner's 5%, view deltas, locks and the checks of partial inputs would remain. It would restate every refusal. |
| Learn each shape's statements and parameters from earlier steps | Not built. Round trips would then depend on history, and tests could not count them. |
| Replace interleaving by two fixed rounds: all writes, then all lookups | Not built. Datalog, writes of shared tables and claims that retry would take their round trips one step at a time. |
| **A compiled list of statements, which the one runner consumes** | Chosen |

`StepPlan` binds the putbacks, the key lookups that the request's row determines, and the `reject` rules that its values do not refute. They
are sent with the step's first statement. A claim chooses its own SQL, so it has a placeholder. When the runner asks for something else,
the unread results are discarded and their writes undone, and the plan omits that statement for 64 steps. A wrong plan therefore costs time only.

## Counts

`python -m benchmarks.engine production --detailed --counts --write-count 500`, before (the parent of 9c6ab55f) and after:

| Trial or apply | Python calls | Statements | Requests | Round trips |
|---|---|---|---|---|
| Booking at a dispatcher | 501, 347 | 4.9, 4.9 | 1.9, 1.0 | 1.9, 1.0 |
| Booking at a fleet | 689, 407 | 6.8, 6.6 | 4.4, 1.9 | 3.8, 1.4 |
| Booking at its app: one-shot | 283, 182 | 4.5, 4.5 | 1.5, 1.5 | 1.5, 1.5 |
| The same, a session's rows | 281, 139 | 7.2, 4.5 | 2.5, 1.0 | 1.5, 1.0 |
| The same, when the assignment returns | 450, 229 | 16.1, 12.1 | 3.5, 1.0 | 2.5, 1.0 |
| Status update at a dispatcher | 465, 247 | 5.3, 5.1 | 2.3, 1.1 | 2.3, 1.1 |
| Status update at an app | 297, 166 | 4, 4 | 1, 1 | 1, 1 |
| Hot write at the airport | 346, 183 | 10, 6 | 4, 1 | 3, 1 |
| Hot write at another member | 167, 76 | 5, 4 | 2, 1 | 1, 1 |
| Apply at a dispatcher | 83, 46 | 3.3, 3.3 | 1, 1 | 1, 1 |
| **Per shared write** | 2,012, 1,100 | 44, 40 | 15.5, 10.4 | 12.6, 10.2 |

The floor is one round trip per trial and apply, about 10. The ordered claims of one range now share a round trip, where each took two.

Wake-ups depend on the scheduler: 14.3 and 10.9 per write on these saturated cores. With idle cores they were 20.9 at the start and 15.7 with plans,
because the server flushes each row notice by itself.

## What each change gains

CPU time of `benchmarks.engine production`, Python and server together, as a ratio to the parent's. All versions ran at the same time on the same
8 cores, three times. This benchmark has only the database work, about half of a real write. With a core for each version, the ratios were too noisy.

| Change | Commit | Ratios |
|---|---|---|
| The `LOCK` probe joins the job's first round trip. `BEGIN`, `LOCK` and `ROLLBACK` are prepared. | 9c6ab55f | 0.92, 0.96, 0.93 |
| Captured rows and view rows are converted in generated code | 643af59d | 1.01, 0.98, 1.00 |
| Step plans | fc846dfe | 0.96, 0.98, 0.97 |
| Analyses cached by a step's views; no merging for one operation | eaf373bd | 0.97, 0.96, 0.97 |
| One scan of a job's steps per check | 6979015d | 1.02, 1.00, 0.99 |
| All of them, with the other commits in between | | 0.87, 0.87, 0.83 |

A timer that a job's socket waits shared (dc350a60) left their share of the profile unchanged, and was reverted.

## The whole system

b4dd146 against 22f67b67, which also has the booking without a deferral, the tracing of phases and other work. Three alternating, verified runs of 8 s on
32 AMD EPYC cores, with `--apps 4 --dispatchers 2 --fleets 8 --scale 0.03 --rides-per-vehicle 5`. Steal time was at most 0.2%, except for up to 9% in the first pair.

| Workload | b4dd146 | 22f67b67 |
|---|---|---|
| `production` at 500/s, CPU ms per write | 21.3, 20.9, 19.5 | 20.2, 18.3, 18.8 |
| The same, standard p50/p99 in ms | 40/120, 36/88, 31/85 | 43/113, 23/42, 25/80 |
| The same, hot p50 in ms | 47, 44, 37 | 54, 28, 32 |
| `production` at 1,500/s, CPU ms per write | No report within 50 s | 12.5, 10.8, 11.8, overloaded at 1,276 to 1,439/s |
| `chain --database postgresql`, commits/s | 1,452, 1,709, 1,744 | 1,580, 1,909, 1,660 |
| `minimal` at 1,500/s, CPU ms per write | 6.2 | 6.6, 6.2, 6.7 |

That is 0.90, so the goal is missed. The nodes of an unfinished run spoiled two of b4dd146's `minimal` runs. The remaining one cannot exclude that `minimal` has become
a few percent slower. In one process, its database work took 0.94, 0.97 and 1.19 of the earlier time.

## Why interleaving stays

A plan gives one step one round trip, and `InterleavedBatch` gives it to many. CPU time in µs per write of
`benchmarks.engine WORKLOAD --database postgresql --batch-size 32`, with the server, in three concurrent runs:

| Workload | b4dd146 | Plans and interleaving | Plans alone |
|---|---|---|---|
| `chain` | 639, 586, 624 | 584, 544, 598 | 877, 785, 803 |
| `chain-one-row` | 399, 373, 374 | 315, 294, 326 | 569, 484, 426 |

The runner for copies with rules was folded into the one for cached copies. Copies are not SQL at all, so no list of statements replaces them.

## What went wrong

- The first plans sent a putback although the step had already written its table, as when a change returns to its origin. The view then shows the
  change, so the write was undone, and its locks stayed in the trial. The comparison with the general runner found those locks. Such a plan now sends only the lookup.
- While a direct change held a table, the attached `LOCK` failed every transaction of the job. It is now tried once, and the job runs again.
- Undoing a sent statement replays the earlier ones, which loses deferred triggers and a function's settings. Members with such triggers, and the rest of a step after such a function, get no plan.

## What stands in the way

| Cost | Share of a write | Why it stays |
|---|---|---|
| Messages, TLS, log syncs, polls and the SQL port | Half | Only fewer wake-ups per write can lower it. |
| The capture trigger: parsing its condition for each statement, and its function with eight `SET` clauses | A fifth of the server's time | A second function for tables of simple types would save under 1% of a write (estimate), and replace every trigger. |
| The probe of a member that only copies a hot row | About 4% (estimate) | `CREATE PUBLICATION` and `REVOKE` take no lock that a peer could hold, so only a round trip per job notices them before the vote. |
| The role switch when an assignment returns to its app | About 2% (estimate) | It ends only if that putback runs in the transaction that still has the booking's rows. |
