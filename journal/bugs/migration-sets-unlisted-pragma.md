# A migration's pragma outlived it unless it was listed

**Found by** an independent tester (a model), SQL and clients.

**Symptom.** After `PRAGMA case_sensitive_like = ON` in one script, a restore from the mirror replayed a later `UPDATE ... LIKE`
on 0 of 20,000 rows. A script that ended with `PRAGMA query_only = ON` stopped the peer at each start.

**Cause.** The [earlier fix](migration-leaves-connection-state.md) restored a list of pragmas and permitted all others.

**Fix.** The check refuses an argument to any pragma that is not known to be restored, ignored or harmless. The apply also restores
`query_only` and `secure_delete`, and turns `case_sensitive_like` off for scripts that are already in a log.

**Option not taken.** A connection for each script needs a second transaction for the peer's metadata, or still fails under `query_only`.

**Cost.** A script that sets another pragma is refused. Use `GLOB` in place of `case_sensitive_like`.

**Test.** `tests/engine/test_migration_state.py`
