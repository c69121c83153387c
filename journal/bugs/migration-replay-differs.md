# A migration's replay differed from its run

**Found by.** Independent testers (models): operations, standbys and the SQL relay

**Symptom.** A restore numbered an added serial column in another order, so payments referenced other customers. A restore or a standby lacked managed rows
that a script had copied from an exempt table. A replay stopped at an unmanaged table that the copy did not have.

**Cause.** The log held the script's text, whose result depends on physical row order, indexes, settings and unmanaged tables.

**Fix.** The check records its run statement by statement (`migration_steps.py`, and `migration_recording.py` of each database), and the log gets SQL with
the DDL, the resulting rows of managed tables, the settings and the sequences. The later checks and the first apply use that SQL too. A statement
with many rows stays text only if `sql/repeatability.py` shows that row order cannot matter. Statements on unmanaged tables stay text, and only
a replay may skip them. DDL that ties a managed table to an unmanaged one is refused. The record is still SQL text, so older logs replay as before.

**Options not taken.** A digest at each replay only stops the restore. Logging every touched table whole fails for one row of a large table.
Refusing scripts that use both kinds of tables breaks the version tables of frameworks.

**Cost.** The script runs once more, and twice if it writes managed rows, with several catalog queries per statement. A statement that is not repeatable
may produce 32 MiB of rows. A replay on a restored copy can leave unmanaged tables unmigrated.

**Test.** `tests/engine/test_migration_replay.py`
