# Ordered claims in one trial

[Batches at the owner of a range](range-batches.md) have replaced `RangeTracker`, `BaseDetacher` and the assumed rows.
The rule below remains, for `TrialRequest.skipped_base`.

## Problem

A putback that takes the vehicle that has waited longest runs on committed rows, so it picked the vehicle of any undecided booking
of its zone. It then ran again on that booking's operations. At 140 bookings/s, the ordered dispatcher inserted 1,168 trial rides where the
`SKIP LOCKED` one inserted 700. Three further costs came with it:

- The replay of the predecessors switched `session_replication_role`, and 40% of that dispatcher's inserts were planned again, against 3%.
- The first trial locked, in the server, the row that its predecessor was about to apply.
- The second trial held the `ApplyLatch` of every predecessor.

## Options

| Option | Verdict |
|---|---|
| Keep the chain in an open transaction | Not built. Its row locks would block the applies. |
| Select the predecessors before the first trial, from the range that the incoming row names | Not built. Claims of one zone could not share a job, and the latch would stay. |
| Run a trial with a base without replaying it, and skip the base's rows by key | Built first (`BaseDetacher`). It removes the replay, but not the second trial. |
| **Skip the rows of uncommitted claims in the first trial, and find the predecessors afterwards** | Chosen, on both databases |

## The rule

A trial that ran without some operations is also a trial on top of them if both conditions hold:

1. They change every row that it skipped up to the rank of its claimed row. `Trial.assumed_rows` lists those rows.
2. Its locks do not conflict with their row locks, where only new images have ranks. An old image needs none: had the trial
   seen that row as a match, it would have claimed it, which is a conflict.

The protocol applies this to the holders that conflict with the trial, and to the commits that overtook it. Otherwise the trial counts as stale.
Claims that share a server transaction see each other's writes, so those of one zone take one round trip together.

Rows are skipped by stored key and not by lock key. On SQLite a lock key folds the case, and would skip `A1` together with `a1`.
The first version skipped by key alone. A row that had moved ahead since its last claim was then skipped without being assumed, so the filter also compared the order's column, [until that was no longer needed](range-stalls.md#why-the-key-suffices).

## Result

In the simulator, 200 claims/s of one range at 5 ms round trips need no second trial (`tests/protocol/test_ordered_claims.py`).

`benchmarks.dispatcher --fleets 2 --clients 48 --scale 0.1 --duration 5` on one machine of 8 cores, two alternating verified runs: 186 and 205 bookings/s before,
252 and 258 after. Half of the cores were idle, because most bookings still ended in one turn queue.

The same benchmark at 113a90d, one verified run each. All nodes and one PostgreSQL server shared the 8 cores, with no trial workers, so this is not a dispatcher's capacity:

| Claim | Clients | Bookings/s with 60 fleets | With 2 fleets |
|---|---|---|---|
| `SKIP LOCKED` | 256 | 262, and 77% are refused | 565, and 6% are refused |
| Longest wait | 48 | 243 | 292 |

## Other writes of the range

A cancellation returns a vehicle to the head of its zone. It ran again on a replay of the whole chain, and the next claims waited until it was applied.

- Its first trial is now validated by the rule above.
- `RangeTracker` remembers its operation. The next claim replays only that one, takes the row and lists it in `Trial.assumed_operations`.
- The commit history keeps the operations of other writes too, so an apply during the trial does not make the claim stale.

`production` with 2 apps, 2 dispatchers, 2 fleets and `--skew 2` on one machine of 8 cores, verified runs of 12 s:

| Offered | Before | After |
|---|---|---|
| 420/s, one pair | 143 claim waits, 135 stale trials, bookings 57/313 ms (p50/p99) | 70, 57, 68/218 ms |
| 480/s, two pairs | 434 and 429/s committed | 475 and 418/s |

At 480/s the machine is saturated, and the runs do not separate the versions. Most failed trials there have assumed a claim that itself failed.

The first version kept the entries of applied claims. A later write of such a vehicle then counted as assumed although it was no predecessor,
three quarters of the claims failed, and the rate fell from 501 to 422/s. Entries now end with their locks.

A tracker sees only the trials of its own process. A cancellation that runs in another worker still makes the claims wait.

## Found on the way

- A repeated `SKIP LOCKED` trial treated the row that it held as another's, because the lock table's written keys include its own. Its test had
  passed no written keys.
- Writing down condition 2 showed that the staleness test compared only a trial's reads with a commit's writes. A new child row only reads
  its parent's existence, so it did not invalidate a concurrent deletion of that parent.
