# Putbacks and triggers attributed a side effect to the origin

**Found by** a test of the `reject` rules, and then documented as a limit.

**Symptom.** A member's trigger changes a second row during another member's write. The audit triggers of all other members
record the origin as the author of that change.

**Cause.** Deltas name the authors of side effects, but only `reject` rules used them.

**Fix.** Each putback runs with the author of its row's remaining change, if that is one member. The order of the putbacks is
unchanged. A side effect to which the origin's write contributes, such as a trigger that shares an inserted row, names the origin too.

**Open.** These still name the origin.

| Case | Reason |
|---|---|
| One row has changes of several members | One statement has one `dejima_origin()`. Two would fire each trigger twice, and store a row that no view showed. |
| The author's own triggers, and deferred triggers | The database runs them with no call of the peer in between. |
| Unknown keys, or a putback that takes several authors' rows at once | No row can be told from the others. |
| The feed | Its `origin` belongs to a transaction. An author for each change needs another log and feed format. |

No value of the feed's `origin` can be right for each row: a transaction is one event, and may have rows of two authors. The field is
documented as the client's member, so only a new field could fix this. It was not built. Deltas name authors by view row, and the feed has
base rows, for which joins, aggregates and triggers on private tables leave no author.

**Cost.** One lookup per single-row side effect, at members that use `dejima_origin()`.

**Test.** `tests/protocol/test_side_effect_authors.py`, `tests/promises/test_side_effect_authors.py`
