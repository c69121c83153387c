# Putbacks and triggers attribute a side effect to the origin (open)

**Found by** a test of the `reject` rules, and then documented as a limit.

**Symptom.** A member's trigger changes a second row during another member's write. The audit triggers of all other members
record the origin as the author of that change.

**Cause.** Deltas name the authors of side effects, but only `reject` rules used them.

**Failed attempt (25edd9e).** Each putback ran with the author of its row's remaining change, if that was one member. An independent
tester (a model), cascades, found that this opened a guard: if the origin and another member's trigger made the same change, a trigger
that refuses the origin's changes saw that other member, and 10 of 10 forbidden updates committed. One run of a trigger cannot name both.
Any trigger that refuses what an origin causes also lost its documented meaning. The change is reverted.

Even with it, these named the origin:

| Case | Reason |
|---|---|
| One row has changes of several members | One statement has one `dejima_origin()`. Two would fire each trigger twice, and store a row that no view showed. |
| The author's own triggers, and deferred triggers | The database runs them with no call of the peer in between. |
| Unknown keys, or a putback that takes several authors' rows at once | No row can be told from the others. |
| The feed | Its `origin` belongs to a transaction. An author for each change needs another log and feed format. |

No value of the feed's `origin` can be right for each row: a transaction is one event, and may have rows of two authors. The field is
documented as the client's member, so only a new field could fix this. It was not built. Deltas name authors by view row, and the feed has
base rows, for which joins, aggregates and triggers on private tables leave no author.

**Cost.** None.

**Test.** `tests/protocol/test_side_effect_authors.py`, `tests/promises/test_side_effect_authors.py`

**Review.** An independent reviewer (a model) checked the argument, and agrees that the origin is the promised value.
