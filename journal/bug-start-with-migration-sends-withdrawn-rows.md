# A start with a new migration sent rows that its files withdrew

**Found by** an independent tester (a model), access, by reading. A developer (a model) reproduced it on real processes.

**Symptom.** A stopped member narrowed a view and added a `migration.sql`. After its start, two updates of a withdrawn row reached its partner.

**Cause.** The new views may need the migration to compile, so the start installs the recorded ones. `share_withdrawn` compares a write
with the proposed views, which did not exist yet. Writes ran until the migration took the peer lock.

**Fix.** Until that installation ends, the member sends no change of its own to a group whose views its files edit, or from which they
remove a member. If the migration is refused, the recorded files stay in effect, as after any refused reload.

**Cost.** Until the migration has run, such writes are `unavailable` even if the new view shares them too.

**Test.** `test_start_with_a_new_migration_sends_no_withdrawn_row` in `tests/operations/test_pending_changes.py`

**Still open.** An independent tester (a model), starts, found that a refused migration at a start ends a withdrawal, on SQLite and
PostgreSQL. A write that got `share_withdrawn` commits after the restart and reaches the partner. By the tester's reading, the installation
clears `_is_pending_since_start` on an error too, so the recorded views stay in use. No fix was attempted.
`test_start_with_a_refused_migration_sends_no_withdrawn_row` is a strict xfail.
