# A role had other settings than on a direct connection

**Found by.** Independent testers (models), access control, and clients and connectors.

**Symptom.** A role lost its `temp_file_limit` and `log_statement`. It got the peer role's `app.tenant`, and so that
tenant's rows. The fix's author found that its start-up options had the peer's `SET` privileges.

**Cause.** The backend logs in as the peer's role. The relay added only those defaults of the client's role that any
user may set.

**Fix.** The login that verifies the password gets the client's options, so the server checks them. It reports its value
of every default of either role, and the backend starts with those. If the peer may not set one of them, the
login is refused with the required `GRANT`.

**Cost.** That refusal. The server cannot unset a custom setting, so it is empty in place of NULL.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`
