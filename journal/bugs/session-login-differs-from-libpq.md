# A session's login differed from libpq's

**Symptom.** After a password rotation through the password file, all new SQL clients were refused. With `require_auth=scram-sha-256`, a
session still sent the password as clear text when asked.

**Cause.** A session logs in by itself, with a copy of some options of the peer's connection.

**Fix.** Each login has libpq resolve the password again, and loads changed TLS files. It enforces `require_auth`, `requirepeer`,
`sslcertmode=disable`, `sslcrldir` and the TLS versions, and refuses `gssencmode=require`. The tests cover the password file, `require_auth`
and the root certificate.

**Test.** `tests/frontends/postgresql_relay/test_login.py`
