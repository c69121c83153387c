# Direct readers see a partial copy during a join (partly fixed)

**Found by** the audit of known bugs (N22).

**Symptom.** A direct reader of a joiner saw each batch of 256 copied rows. A canceled join left those rows.

**Cause.** Each received chunk was a commit.

**Fix.** The joiner buffers up to 4,000 rows and 4 MiB, and commits them at once when the source has no more. A cancellation before that
leaves nothing.

**Cost.** One trial of up to 4,000 rows, which is not larger than an ordinary write may be.

**Open.** A larger copy, and one with a refused row or a conflicting write, still commits in batches. One commit of any size would hold
the copy in memory, and stop the joiner's other groups for its apply. Rows also stay if a join is canceled or refused after their commit.
Deleting them was not built: it would cascade to the private rows that the member has attached since, and a putback may reject deletions.

**Tests.** `tests/protocol/test_joins.py`, and expected failures in `test_known_cascades.py`.
