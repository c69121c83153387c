# An Execute after a failed Query crashed PostgreSQL 18

**Symptom.** The random comparison of the relay with the plain database ended a backend of 18.6 with signal 11, on both sides. The server
then restarts all sessions.

**Cause.** A bare Execute named the unnamed portal of a simple Query that had failed in a transaction block. Presumably the server reads
that portal's freed statements. A minimal script did not crash it.

**Fix.** The relay answers that Execute itself, with the server's error. On 18, the random test closes that portal after each Query, because
its reference would crash.

**Test.** `tests/frontends/postgresql_relay/test_relay.py::test_portal_of_a_failed_query_is_not_executed`
