# A query saw two snapshots, another client's settings or old column names

**Found by.** Independent testers (models), commits and clients.

**Symptom.** A volatile function summed half of a transaction. A function's `SET TIME ZONE` changed later queries. After
direct DDL, `SELECT *` had new values under old names.

**Cause.** Queries ran at `READ COMMITTED` and committed on a shared connection. The SQLite reader cached column names
without a schema version.

**Fix.** Each PostgreSQL query runs in a `REPEATABLE READ` transaction that rolls back, and is prepared again if its columns
have changed. A read-only token's single statement on the SQL port gets that level if it names a volatile function. The
SQLite reader compares `schema_version` after each query, and repeats it after a change.
A statement with a text parameter is cached only if it names only managed tables, because the server fixes the parameter's type.

**Alternatives.** Resetting the session after each query would need the peer's own settings again, and a batch shares one
round trip.

**Cost.** Two or three more commands for each PostgreSQL query, in no further round trip. One pragma for each SQLite query.
A query of an unmanaged table or a view with a text parameter is prepared each time, and runs on a thread.

**Test.** `tests/backends/postgresql/test_query_isolation.py`, `tests/frontends/postgresql_relay/test_function_reads.py`
