# One large statement made later ones lock their table

**Symptom.** After a list of 60,000 keys, two-key reads with the same words got 40001, on all connections.

**Cause.** The relay remembers the table locks of a statement's triggers and functions by its words. It also remembered those that came from
an unplanned long text or from lock escalation.

**Fix.** The memory is keyed by the audit scope too, and ignores statements that change over 100 rows.

**Test.** `tests/frontends/postgresql_relay/test_expected_locks.py`
