# A write to a shared table succeeds and is discarded

**Found by.** An independent tester (a model), clients and connectors. The fixer (a model) found the cases with functions.

**State.** Fixed (loss; B1, S2, S16).

**Symptom.** At a PostgreSQL member, `UPDATE ab_account ...` returns `UPDATE 1` and commits, and no member has the write. It takes a
read-only token or transaction, or a function that writes the shared table after DDL. If the statement that calls such a function
writes another shared table, the function's rows go to that one.

**Cause.** A shared table is a temporary view, which a read-only transaction may write. Its trigger only sends a notice, and did so
for any statement of a session, while only one path took the notices.

**Fix.** The trigger fails in a read-only transaction, and unless `dejima.view_target` names its table. Only the function that takes
the notices sets that, for the duration of one statement. The peer also refuses a read-only write that matches no row, or whose view
does not exist yet. A trial takes the notices of every statement, and refuses those of any table but its target.

**Cost.** One more round trip per statement that writes a shared table by its name on the SQL port. Unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_read_only_writes.py`

**Rejected.** Looking for leftover notices after each command: outside a block, the server has committed by then.
