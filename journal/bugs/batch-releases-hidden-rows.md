# A batch released rows that a later input would have hidden

A `Proceed` assumes that a quiescent attempt has delivered every hiding change. Two properties of batches broke that.

**The origin had not started.** In a batch at the owner of a range, an origin sends its other deltas only after the owner has returned its write.
The owner withholds by group, so a second table in the origin's group kept the write itself back. The hiding change never started, and
the `Proceed` sent the row to a third member. The owner now always sends the origin's own changes, which its group already knows.

**A refusal stopped the later steps.** A member that refuses a step forwards none of the steps behind it. The coordinator released the waiting
peer before it acted on the refusal, because a refusal is provisional. Coalesced writes and turns had this fault too. If a peer withholds a step behind a refused
one, the batch now aborts without a `Proceed`, its refused steps run alone, and the others are retried.

| Alternative | Verdict |
|---|---|
| Abort whenever one peer waits and another refuses | The first fix. A fleet refuses the claim of a vehicle until it gets the withheld cancellation that returns it. At 35 claims/s in one zone, over 200 batches aborted in 45 s and the zone did not recover. With `Vote.last_withheld_step`, 3 did in 14 s, and it recovered in 5 s. |
| Treat the refusal as final, or retry the step as a probe | It may depend on the withheld change. The first is a false rejection, and the second never ends, because the probe is accepted. |
| A `Proceed` for the steps up to the refused one | It keeps the batch, but needs a release for each withdrawn refusal, and new state at every peer. |

Both were found by reading. About 300 random rule sets around a contended range, each compared with a serial run, showed nothing, because the stored rows were always right.

## Refusals that the coordinator overlooked

efb88401 keeps a row withheld if a member refuses the change that hides it. An independent tester (a model) found four schedules that still sent the row.
Each has a test in `tests/protocol/test_batch_privacy.py`, and no fix changes a message.

| Assumption | Schedule | Fix |
|---|---|---|
| A refusing member votes no | It votes yes for a refused probe. Since f59b1665, a refusal that precedes the waiting vote makes the write a probe. | e767934f: the write runs alone |
| The same | It votes that it waits, because it withholds an earlier step. | c09c37cd: likewise |
| No hiding change passes the coordinator | The owner of a range relays the changes of other origins. | 28f6553d: a path may pass the coordinator of a batch with tickets |
| A vote names every awaited sender | A peer withholds a row for one group, and would defer it for another. Its vote names only the first. This needs no batch. | 829a325c: each voter that shares a changed group with it counts as a sender |

**Method.** Random trees carried the rides and their hiding flags among four or five members, with random rejections and filtered receivers. Each seed ran as a burst
and one write at a time, and all deltas to the filtered receivers were searched for the hidden value. The second and third schedules each showed in under 1% of the seeds.
The first was predicted from the code, and the fourth from a vote in one of those traces. After the last fix, 324 seeds showed no leak, which is too few to exclude one as rare.

**Cost.** In 424 seeds with a rule that refuses a ride until its withheld receipt arrives, each status equaled that of a serial run without these checks.
In 12 s of a hot zone with 150 bookings per second, 10% of them rejected, no batch had both a waiting and a refusing member. Latency was not compared.

## A second check of those fixes

Another tester (a model) found two faults.

| Fault | Found by | Fix |
|---|---|---|
| A fifth leak: an origin relays a flag that another member derives from the write. After a refusal on that path, the row was released. This needs no batch. | Predicted from the code; 2 of 62 random trees with a derived flag showed it | 4dad845f: a path may pass every coordinator |
| 829a325c rejected a valid write. A peer that withholds an alternative of contradicting deltas names no receivers, so nothing was released and a neighbor's provisional refusal became final. | Seed 52 of `test_split_rows.py`, which failed on main | 4d871827: such a peer counts only the senders that it names |

With 4dad845f's rule, 151 of those trees leaked nothing because of a refusal, and in 232 seeds with a rule that needs a withheld row, each status equaled that of a serial run.
With both fixes, 453 seeds of split rows with a filter passed. In 38 of the 151 trees, the filter is at the origin and the row itself causes the flag. That row is sent even without a refusal,
as docs/security.md states. The write can then be rejected as `non_convergent` alone, although it commits in a batch.
