# What a write's CPU time consists of, and what could be removed

## Problem

The goal is a shared write of `production` that takes 0.6 of b4dd146's CPU time, PostgreSQL included. After [step plans](step-plans.md) it took about 0.95.

Unless a figure says otherwise, it is from `--apps 4 --dispatchers 2 --fleets 8 --scale 0.03 --rides-per-vehicle 5` on 12 or 16 virtual Xeon cores, with CPython 3.14
and PostgreSQL 15. The same code took 15 to 20 ms per write, depending on the rate and on the load of the machine's other cores. So two versions ran **at the same time** on
the same cores where both fitted. Two equal versions then differed by 0.5%. `benchmarks/write_cpu_time.py` measures any release from outside.

## Where the time went

At 500/s, from a CPU-time sampler in every node, `perf` with call graphs in the server, and `sys.monitoring` at 300/s:

| Part | ms per write | Count per write |
|---|---:|---|
| PostgreSQL: trials, sessions and reads | 3.0 | 4.9 trial jobs. Capture is 0.9 ms of it. |
| PostgreSQL: applies, estimated from their statements | 1.3 | 4.1 commits |
| Frames: system calls, TLS and encoding | 1.7 | 19 frames |
| Log writes and syncs | 1.0 | 8.3 syncs |
| Polls of the state machine, apart from their work | 1.1 | 40 polls |
| Trials in Python | 2.2 | |
| Applies in Python | 0.7 | |
| Switches and socket events of the lanes | 0.6 | 13 waits |
| Protocol | 2.3 | 4.9 participants |
| SQL port and HTTP | 1.3 | 1.2 reads and 0.3 local writes |

A write made 5,100 Python calls, at 2 µs each, and no function had over 3.3% of the samples. The cost follows the **wake-ups**: about 33 for a standard write, each with cold
caches. Hot writes are a sixth of the writes, but were 40% of the participations: at 83/s, a batch had only 1.2 writes, and reached 15 members.

## Changes

| Change | Gain by itself |
|---|---|
| **A contention queue waits 2 ms for each participant after the fifth, at most 20 ms,** from the start of one batch to the next | At 500/s on 32 cores: 0.98, 0.99 and 0.89, with a hot median of 36, 34 and 30 ms instead of 28. On the Xeon, whose batches take 7 ms: 0.86 in one pair of runs, and 22 ms instead of 16. |
| Floors may be outdated by half the usual time until the last vote | `chain` with `coalescing=false`: 1,706 and 1,530 commits/s before, 2,006 and 1,929 after |
| A poll calls only the components that have work | 0.99 |
| No filter of partial inputs and no search for key changes where they find nothing, one callback less per socket wait, and no `list[T]()` on the write path | 1.00 and 0.99 |

The skeleton has the same 20 ms between hot batches. A full batch, or one with a session, does not wait. Nor does any with a round trip of 5 ms, whose votes take that long. So the
pacing gains nothing at full size, and nothing on saturated cores: two clusters at 350/s each took 16.8 and 16.7 ms. With 35 ms, the hot median doubled.

The floors were a feedback loop. Their interval followed the witnesses, which stay fast under load, so a late attempt got a floor every 2 ms: 6 per attempt in `chain`, and 2.5 to 4.8 in a saturated
`production`. Now there are 3.5, and 1.7 to 2.8. `production`'s own latency and CPU time varied too much in those runs to show a gain. `benchmarks.latency_model` at 3,000/s, as standard p50/p99 of two seeds:

| Fraction of the time until the last vote | Latency | Floors |
|---|---|---|
| 0 | 47/84, 47/97 | 20,262, 19,072 |
| 0.33 | 46/87, 46/85 | 19,825, 19,020 |
| **0.5** | 46/83, 46/79 | 19,344, 17,947 |

Without any pushed floor, `chain` committed 1,953 and 1,960/s, which is no more.

## Result

b4dd146 against 5793474e, which also has the shorter path of the SQL port and all other work since. Three alternating, verified runs of 4 to 8 s on 32 AMD EPYC cores. Steal time was at most
0.4%, and 1.5% in the first run at 1,500/s.

| Workload | b4dd146 | 5793474e | Goal |
|---|---|---|---|
| `production` at 500/s, CPU ms per write | 21.5, 20.2, 19.2 | 20.1, 18.4, 17.0: **0.91** | 0.6 |
| The same, standard p50/p99 in ms | 40/136, 34/76, 30/94 | 26/79, 23/52, 21/43 | |
| `production` at 1,500/s, CPU ms per write | No report within 60 s | 14.2, 13.8, 13.8, with a p99 of 1.2 to 3.3 s | 0.6 |
| `chain` on PostgreSQL, commits/s | 1,592, 1,660, 1,677 | 1,929, 1,927, 1,748 | No slower |
| The same with `coalescing=false` | 1,199, 1,198, 1,434 | 1,317, 1,558, 1,501: **0.55** of two-phase commit's 2,383, 2,858, 2,999 | 1 |

The interrupted runs of b4dd146 may have left nodes running during the later ones. Only the goal for the default `chain` is met.

`minimal` on SQLite has only one usable comparison, with 73 peers at 1,500/s on 16 Xeon cores and a sampler in every node. Its standard p50/p99 was 22/67 ms, against the skeleton's
6/40 with `apply_sync=together` and 4/18 without. That is 1.7x and 3.7x, and the goal is 1.3x. In three pairs on 32 cores, about half of the CPU time was stolen, and both were overloaded.

## PostgreSQL at idle dispatchers

At full size, the servers of three nearly idle dispatchers used 0.6 to 0.8 cores ([time-table-workers.md](time-table-workers.md)). The guess was autovacuum. At `--scale 0.05`, no query of
a first start's next 105 s took over 20 ms. But 60 s after a **restart**, each peer began its [comparison of all copies](outside-changes.md), which was still running two minutes later. At full size
it probably takes over half an hour, so the runs after a restart measured it too. A benchmark should use a first start, or look for `dejima_residue` in `pg_stat_activity`.

## Not kept, or not built

| Option | Verdict |
|---|---|
| `MADV_COLLAPSE` of each node's heap | 0.98, and forked nodes no longer share those pages |
| Less periodic work | Idle, all 18 nodes and the server use 0.1 cores, which is about 1% at 500/s. |
| Commit records to two witnesses, and to the third after a timeout | Not built. It saves 3 of 33 wake-ups, but the skeleton's median rose by 4 ms with two witnesses on 76 machines. |
| No sync between the decision and the apply | Not built. It saves a seventh of a peer's wake-ups, but a restored peer could serve reads without an acknowledged commit ([log-syncs.md](log-syncs.md)). |
| One schema check for several hot batches | Not built. It saves about 2%, but a write that follows a `REVOKE` could then be decided and fail to apply. |
| Plain parameters instead of JSON in an apply | Not built. Parsing JSON is 2.5% of the server's time, and Python would encode each value by itself. |

## A regression

To save one call per frame, c105ad35 passed messages straight to the receiver. A replica's transport overrides the method in between, so no standby could take over until 3665e2c3.
The tests of `replication` had not been run.

## What stands in the way

Removing some 350 trivial calls per write gained 1.2%, so all the remaining layers of plumbing are worth a few percent. The rest is needed at each of a participant's six wake-ups: the delta, the trial,
the vote's sync, the decision, its sync and the apply. On SQLite with 73 peers at 1,500/s, the skeleton's nodes took 2.3 ms per write, which is what the product's frames, syncs and polls take
by themselves, out of 6.5 ms. Only larger batches lower that, and waiting for them adds latency.
