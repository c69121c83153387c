# A swap under a deferrable exclusion constraint was rejected

**Found by** an independent tester (a model), schemas.

**Symptom.** One `UPDATE` exchanged the ranges of two rows. A PostgreSQL member with a `DEFERRABLE` exclusion constraint rejected
it with `constraint_violation`, although the same statement passes there.

**Cause.** A putback writes one row per statement, so the server checked the constraint after each row.

**Fix.** If at least two rows remain that a constraint refuses in any order, they run between `SET CONSTRAINTS ... DEFERRED` and
`IMMEDIATE`. A replay would lose the pending checks, so that block keeps its server transaction and is not interleaved.
A first version assumed a trial's own connection, and raised an internal error in a SQL session that wrote the shared table.

**Cost.** In such a schema, a step with two refused rows runs them once more, and pauses interleaving.

**Test.** `tests/engine/test_deferrable_exclusions.py`, `tests/frontends/postgresql_relay/test_exclusion_swaps.py`
