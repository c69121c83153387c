# pg_dump 18 was refused on the SQL port

**Symptom.** Every dump with data exited with status 1.

**Cause.** It calls the new volatile function `pg_get_sequence_data`, and unknown volatile built-ins are refused.

**Fix.** The function is allowed. It only reads a sequence.

**Test.** `tests/frontends/postgresql_relay/test_roles.py`, on version 18
