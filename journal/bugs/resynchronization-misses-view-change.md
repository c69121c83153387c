# A resynchronization lost a row that changed its key and its view

**Found by** an independent tester (a model), operator's tools. A developer (a model) found the third case.

**Symptom.** The peer became ready in each case.

1. Key 1 became 7, that row left the view, and a new row took key 1. The new row got the old one's private data.
2. A row moved to another group's view, and its key changed before or afterwards. Its private columns became NULL.
3. So they did although an unfiltered view showed the whole key update, if a filtered view's group was copied first.

**Cause.** Each group's plan followed rows only inside its own views, and reserved only their keys.

**Fix.** The plans identify base rows across views. An updated key is ambiguous if the database has it outside the view, or if its row left
the view and may have survived behind a flag or in another view. Unless some view follows that row, the peer changes nothing and stays fenced
until its operator passes `--match-keys`. No view copies a key of a planned update before that has run. The key history also
records a key update that takes a row out of the view.

**Alternative.** Merging the groups' histories would be a guess. They have no insertions, and only the lost log knew whether a row
was hidden or deleted.

**Limit.** No neighbor knows of a key update that began outside all views. It is one of the lost private writes.

**Cost.** In a table with a flag or several views, a key update and a later deletion of that row need `--match-keys`. The plan looks up each
updated key that the view lacks. `KeyChanges` has an optional new field. Speed was not measured.

**Test.** `tests/protocol/test_copy_view_changes.py`
