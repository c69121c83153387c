# A refused `reconfigure` had changed other peers

**Found by.** An independent tester (a model), reconfiguration. Another, standbys.

**Symptom.** The command exited with 1 for one peer's file, while another had run its migration or left a group.
Standbys kept a file that their primary had refused, and exited at their promotion.

**Cause.** All edited peers of a cluster installed at once, and only launch files were undone. A standby checked
nothing.

**Fix.** The command first compiles the edited rules against each database, and has every node check its files and its
migration in a dry run. A standby compiles new rules before it accepts them. If it has started with invalid ones, it
takes over with those of the log.

**Alternatives.** `dejima check` uses `schema.sql`, which can lag behind the database, and runs no migration.

**Cost.** If several peers are edited, a migration is checked twice, and writes wait both times. A new PostgreSQL peer
needs a scratch server for its check.

**Test.** `tests/operations/test_reconfiguration_checks.py`, `tests/operations/test_revocations.py`
