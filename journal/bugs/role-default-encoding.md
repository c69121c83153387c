# A role's default `client_encoding` was ignored

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** After `ALTER ROLE ... SET client_encoding = 'LATIN1'`, the role's sessions on the SQL port used UTF-8.

**Cause.** The connection that verifies the password and reads the role's defaults forces UTF-8, so its query omitted
this setting.

**Fix.** The query takes the value from `pg_db_role_setting`. A client's start-up parameter still overrides it.

**Cost.** None.

**Test.** `tests/frontends/postgresql_relay/test_client_encodings.py`: `test_role_has_its_default_encoding`.
