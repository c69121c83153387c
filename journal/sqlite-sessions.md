# Interactive transactions on SQLite's only writer

## Quadratic time

Each statement was a trial that replayed all earlier operations. A connection per session cannot help, because SQLite has one
write lock. Now a session's trial stays open, and the next one continues it if its base is a prefix of the open operations.
A suffix, from a lock wait or a savepoint, is undone by its inverse operations. Any other job rolls the transaction back, so
a session that alternates with other writes still pays one replay per alternation.

The origin's CPU time in seconds for one transaction of one-row inserts from psycopg, commit included, in one run on a loaded machine:

| Table | 1,000 statements | 10,000 |
|---|---|---|
| Private | 0.34 | 3.27 |
| Shared | 0.27 | 3.73 |
| Private, with a rollback to a savepoint at every tenth | 0.38 | 4.34 |

## Slow statements

Yielding in the progress handler keeps pings and reads alive, but was not enough in two cases.

- One function call, such as `instr` on megabyte values, has no progress callback. A small `SQLITE_LIMIT_LENGTH` for the first
  try would also repeat the work of ordinary wide rows. Instead, the authorizer reports functions with unbounded cost, and such
  statements run on a thread.
- A slow SELECT in a transaction still held the writer, and stalled another member's writes for 5.1 s. Drivers open
  transactions by default, so this is ordinary. Its locks are planned before it runs. So after 20 ms the trial ends, the session keeps the
  locks, and the query restarts on a reader. That is possible only before the session's first write.

## Integer types

Reporting every integer as `int8` made node-postgres return strings. SQLite's `INTEGER` often holds 64-bit values, such as
times in milliseconds, so a strict `int4` would refuse ordinary rows. The port reports `int4` while a driver can read the values
exactly, and `int8` otherwise.
