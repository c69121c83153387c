# A migration.sql counted as applied without running

**Found by.** Independent tester (a model), operations; the first start was a documented limit

**Symptom.** A script that was present at a first start or a resynchronization never ran, and `reconfigure` reported success.

**Cause.** A log without an `Installed` record took any script as included in the database.

**Fix.** The database stores the digests of its scripts, and a resynchronization carries them into the new log. A first start refuses any script, and
a resynchronization without a log refuses one of the last start that the database has no digest of.
The digest also ignored white space inside strings, so a script that differed only there never ran. New digests include it.

**Option not taken.** Running the script would apply it twice where `schema.sql` or the database includes it.

**Cost.** An operator must remove a leftover `migration.sql` before a first start.

**Test.** `tests/operations/test_migrated_clients.py`
