# A contended write ran without its session's settings

**Found by.** An independent tester (a model), SQL port of PostgreSQL members.

**Symptom.** Under contention, an audit trigger stored `application_name=dejima`.

**Cause.** The hot-row path runs a statement on a connection of the peer. It took `application_name` and `extra_float_digits`
for settings that change no result.

**Fix.** A statement stays in its backend if it, or a trigger, default, policy, view or function that it reaches, reads
settings or the backend's identity, or runs dynamic SQL. `extra_float_digits` is neutral only from 1 to 3.

**Cost.** Such statements get one commit per vote under contention.

**Test.** `test_contended_write_sees_*` in `tests/frontends/postgresql_relay/test_statement_effects.py`
