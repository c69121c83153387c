# A cached copy voted yes against a new constraint or publication

**Found by.** An audit of the design (a model), and independent testers (models), commits and platforms.

**Symptom.** After a direct `ADD CHECK` or `CREATE PUBLICATION`, the partner applied an update that the member could not
apply.

**Cause.** A column copy on a cached row, and the replay of a session, send no write to the server. Only the poll of each
second noticed a new check, and nothing noticed a publication, a replica identity or a privilege.

**Fix.** Before such trials, one round trip takes a writer's lock on their tables and runs the schema sentinel. The lock
reveals DDL that has yet to commit. If it fails, or if a table's checks, indexes, publications or privileges differ from
those at the start, the trial writes its rows at the server.

**Alternatives.** Running the sentinel after the trial misses an `ALTER TABLE` that waited for the session's own lock.
Holding the lock until the apply would close the remaining window, between the vote and the apply, but waiting DDL would then
deadlock with the apply.

**Cost.** One more round trip for each job with cached copies or replayed sessions. A changed table loses the shortcut until
the peer restarts.

**Test.** `tests/backends/postgresql/test_applicable_votes.py`
