# A start with a new migration sent rows that its files withdrew

**Found by** an independent tester (a model), access, by reading. A developer (a model) reproduced it on real processes.

**Symptom.** A stopped member narrowed a view and added a `migration.sql`. After its start, two updates of a withdrawn row reached its partner.

**Cause.** The new views may need the migration to compile, so the start installs the recorded ones. `share_withdrawn` compares a write
with the proposed views, which did not exist yet. Writes ran until the migration took the peer lock.

**Fix.** Until that installation ends, the member sends no change of its own to a group whose views its files edit, or from which they
remove a member.

**Cost.** Until the migration has run, such writes are `unavailable` even if the new view shares them too.

**Test.** `test_start_with_a_new_migration_sends_no_withdrawn_row` in `tests/operations/test_pending_changes.py`

**After a refusal.** An independent tester (a model), starts, found that a refused migration at a start ended a withdrawal, on SQLite and
PostgreSQL: a write that got `share_withdrawn` committed after the restart and reached the partner. The installer forgot the start's files on
an error too. It now keeps them until other files from disk are installed. A refused reload, a dry run and DDL on the SQL port do not count.
The first attempt changed only the installer, and the test still failed: the tracker, which checks withdrawals, is disabled while no change
is active. The start's files now keep it enabled.

The cost is that the edited groups stay `unavailable` for such writes until a reload succeeds, and that the peer runs without speculation
meanwhile, as during any pending change. Unmeasured.

Tests: `test_start_with_a_refused_migration_sends_no_withdrawn_row` and `test_withdrawal_of_a_refused_start_lasts_until_a_reload_succeeds`.

**Regression.** An independent tester (a model), starts, found that this stopped a group after a takeover. The standbys had loaded an edited
view and a script that the primary refused. The operator restored all files, but reloaded only the primary. The promoted standby then answered
`share_withdrawn` until a reload. A takeover whose new script is no longer on disk now reads the files there. If they have the agreed views and
members, it starts with the recorded shares and their table lists. Forgetting the withdrawal whenever the script is gone was rejected by reading:
the operator may have deleted only the script. Such a takeover reads the files once more (unmeasured). Files that are restored after the takeover
still need a reload. Test: `test_takeover_after_a_deleted_script_withdraws_unless_the_view_is_restored` in `tests/operations/test_deleted_files.py`.

**From reading, not reproduced.** Two other paths fall back to the recorded shares without keeping a withdrawal: a promoted standby whose
rules no longer compile, and a reload whose migration has committed when its other files are refused.
