# Migrations of frameworks under load

Django, ActiveRecord, Sequelize, Alembic and JDBC all migrated through the SQL port of an idle member. With one partner updating
a ride every 20 ms, four of the five failed, and none of them retries. A transaction with DDL is rolled back at `COMMIT` and repeated as a
migration. Its table locks ended with the rollback, the waiting write ran, and the rows that the migration had read were stale.

| Option | Result |
|---|---|
| Keep the table locks until the migration has the peer lock | A waiting attempt may hold other locks, so the two wait for each other. Not built. |
| Repeat the client's data statements in the migration | They may use the clock or random values, and the client has already seen their results. Not built. |
| **Take the peer lock at the first DDL statement, and queue the migration for it before releasing it** | Chosen. All five pass. |

The member's writes now wait for the whole transaction, and no longer only for the migration. The limit is 10 s instead of a session's 200 ms.
Other transactions pay nothing.

Sequelize's `findOrCreate` creates, calls and drops a function in `pg_temp`. The port refused that. Such a function now passes the checks of any new
function, and a statement that names it counts as unknown code, whose reads the server reports.

## Indexes outside the log

Non-unique indexes can change without a log record, through `CONCURRENTLY` or a direct connection. Their names still decide what later DDL does.
After an unlogged `DROP INDEX CONCURRENTLY x`, the replay of `CREATE UNIQUE INDEX IF NOT EXISTS x` on a backup did nothing, and duplicates were accepted.

| Option | Result |
|---|---|
| Log each concurrent command as a migration | Writes would wait for two scans of the shared tables, which `CONCURRENTLY` exists to avoid. It misses direct connections. Not built. |
| Log all non-unique indexes with each migration | The apply would undo an unrelated concurrent command that ended during the check. Not built. |
| **Log those whose names the script may use or generate** | Chosen. A migration with the word `INDEX` or `UNIQUE` pays one more connection and two catalog queries. |
