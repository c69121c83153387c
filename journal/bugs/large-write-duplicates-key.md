# A large write was decided with a duplicate key

**Found by.** An independent tester (a model), concurrency control.

**Symptom.** A one-row INSERT took a unique value while a 50,000-row INSERT with that value ran at a PostgreSQL member. Both
were decided, the member could not apply the second, and it did not start again.

**Cause.** The operations that the capture trial spilled to chunks were locked only if a trigger or a foreign key was
involved. Each chunk's trial locked them later, but on PostgreSQL it runs no statement, so nothing noticed a commit in
between.

**Fix.** A statement that can add an entry to a unique index locks its spilled operations with its own trial, which a commit
in between makes stale. For a log that already holds such a commit, recovery applies the commits before it and names the
constraint. The member drops that, or gives the commit up with `resynchronize --discard-log`, which used to fail on the same
error.

**Alternatives.** Voting no after a failed stage is not enough, because a stage is optional. Replaying each chunk at the
server would write every row a third time.

**Cost.** One more pass over the operations of a large insert. A conflicting commit repeats the statement.

**Test.** `tests/backends/postgresql/test_applicable_votes.py`, `tests/operations/test_blocked_commits.py`
