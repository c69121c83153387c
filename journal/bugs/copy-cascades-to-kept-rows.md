# A copy's deletion cascaded to rows that the source has

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A join with `replace_rows`, and a resynchronization, deleted the private notes and payments of 600 legs. The preview
had listed none of that, and it differed from the join in three other ways.

**Cause.** The copy skipped the legs, whose new drivers came in a later chunk, and then deleted their old rides. The cascade deleted
the legs, and the next pass inserted them without private data. The same happened if the legs were in another group.
The preview had an algorithm of its own: single rows, no check of other groups, and the first partner by name as the source.

**Fix.** A trial that deletes a base row commits only if the source is known to lack every shared row that disappears with it.
Otherwise its deletions wait until all other keys are compared, and are then refused until a later pass. Repeating refused rows
before deletions would not have been enough, because a row can stay refused or belong to another group.
The preview uses the copy's two checks, writes rows together that fail singly, and runs for each distinct copy among the partners.

**Cost.** A resynchronization tries each deletion of a row that two groups share singly. It stays fenced, and names the row, where it
formerly converged by deleting and inserting it. The preview holds one partner's differences in memory.

**Tests.** `tests/protocol/test_copy_cascades.py`, `tests/operations/test_replacement_preview.py`
