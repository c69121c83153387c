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
