# The change feed missed a migration's rows, and expired after 65 migrations

**Found by.** Independent tester (a model), clients; the missing rows were a documented limit

**Symptom.** A copy that was derived from the feed diverged silently. A recent cursor expired after 65 migrations of other tables.

**Cause.** A migration's commit had no operations. The feed kept 64 schemas.

**Fix.** The check compares each written table before and after the script, and the commit carries the differences. A table that is too large to
compare expires its cursors. A schema that only adds tables replaces its predecessor, and 4 MiB of schemas are kept.

**Cost.** Two scans of up to 250,000 rows per written table while writes wait. Consumers of a larger one must reload it.

**Test.** The feed tests of `tests/engine/test_migration_replay.py` and `tests/operations/test_migrated_clients.py`
