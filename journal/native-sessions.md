# Native sessions on PostgreSQL

## Problem

The SQL port ran each statement as a trial and encoded the results itself. `int4` arrived as `int8`, `now()` changed
within a transaction, `FOR UPDATE` excluded nobody, and every statement replayed all earlier ones. Each of these was a
piece of PostgreSQL that the peer had reimplemented, so the fix was to stop: each client gets a backend.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Logging in | An own client for TLS, SCRAM, MD5 and passwords, with the options that libpq resolved | libpq cannot hand over a TLS socket. asyncpg could, but only through private attributes. |
| The peer's own statements | Parse, Bind, Execute and Close under a reserved name, each time | A Query destroys the client's unnamed statement. Statements prepared once show in `pg_prepared_statements`, and psycopg sends `DEALLOCATE ALL`. |
| Pipelines and scripts | One backend request per statement, each ending in Sync, inside a hidden `BEGIN` | Forwarding a pipeline whole leaves no moment to take a statement's locks, and lets a Sync commit. |
| The idempotency key | The backend's setting, which the peer clears outside any transaction | A copy in the peer [misses assignments](bugs/key-inferred-from-text.md). |
| Read-only blocks | The server's level, without locks | With locks, any writer aborts a report. |
| Shared tables | Temporary views on first mention; `WITH` items in a read-only block | Creating all at login makes every connection depend on every view. |
| `SKIP LOCKED` | Commits in its backend | After a rollback, other workers would pick the row again until the apply. |
| DDL | The backend records DDL text and net row changes; the peer logs that script | Logging the text of writes repeats `now()` and `nextval` with other values. Capture cannot decode rows of an altered table. |

The rejected options were reasoned about, not built. The tests send the same random protocol messages to the port and to a
plain database, and compare the replies.

## What went wrong

- **A view was compared with itself.** View maintenance rolls a step back to read the earlier state. In a session's backend
  no savepoint precedes the client's rows, so the rollback did nothing, and a `max()` view diverged after `NOTIFY`. The
  first tests had only views that are computed from row images. The runner now replays inverse operations.
- **A function's write to an exempt table was lost** with the rollback, because only code that could reach a managed table
  was audited. Any call of a function that writes now is.
- **Server locks taken before the peer's.** `SKIP LOCKED` locked a row of an undecided attempt and waited for that attempt,
  whose next trial then failed as `database_busy`: 8 of about 820 transactions in a stress run. Such a statement now runs in a
  savepoint and is undone before it waits.
- **A held row allows one commit per vote.** Eight pgbench clients on one shared row reached 29 to 52 commits/s, at 4.9 ms of
  peer CPU each. With contended autocommit writes sent as trials, one run reached 200/s at 1.9 ms. Sending all autocommit
  writes that way would lose notices, `currval` and settings, so the path needs contention and a plain session.

## Cost

CPU times are of the peer process under CPython 3.11, on 8 cores with a load average near 20, so rates are not comparable
with any others. `python -m benchmarks.sql_port` repeats them.

| Work | Peer CPU |
|---|---|
| A prepared `SELECT` outside a block | 53 to 90 µs, half of it in the two socket writes |
| An `INSERT` in a transaction of 1,000 or 10,000, with the commit | 310 or 410 µs; on SQLite 360 or 368 µs |
| Classifying a 54-byte statement by its tokens, or by its cached shape | 28 or 1.4 µs |
| Classifying 800 kB of `VALUES` | 1.7 s, which is why long text is analyzed on a thread |

A booking with an idempotency key has six client round trips and four to its backend: the peer answers `SET` and `BEGIN` itself.

## A commit in the backend must not fail after the vote

At `SERIALIZABLE`, the server failed about one such `COMMIT` in 1,200 of a contended run, and every second one when two sessions
scanned one table. The rows were replayed, and notifications, settings and temporary rows were lost.

| Option | Result |
|---|---|
| Run the backend at `REPEATABLE READ` | Not built. Triggers that test `transaction_isolation` would fail, and unmanaged tables would lose their isolation. |
| `PREPARE TRANSACTION` before the vote | The server refuses it after `NOTIFY` or any use of a temporary table. |
| Repeat the effects after the replay | The server does not show pending notifications or custom settings. |
| Have a second connection provoke the failure before the vote | Not built. It would abort fewer transactions, for a connection and two round trips per commit. |
| **One lock for all `SERIALIZABLE` commits in a backend, validated against the snapshot** | Chosen |

The server fails a transaction at `COMMIT` only if it read something that another `SERIALIZABLE` transaction wrote and has since
committed. On managed tables, only the peer lets those commit, so it can turn the possibility into 40001 before the vote. The cost is
one commit per vote for `SERIALIZABLE` transactions with session effects. A session that has lost takes the lock before its next
snapshot, so it does not starve. Transactions that only change rows are rolled back and replayed, and pay nothing.

The same loss had a second cause: a server lock of the waiting backend blocked an earlier commit, and the peer rolled the backend back. The peer's
locks did not cover `LOCK TABLE`, or the `FOR KEY SHARE` lock of a foreign key, which blocks a change of any unique key of the parent
and which the second update of a child row takes too. They now do. `SKIP LOCKED` also keeps the lock of a row that failed its recheck.
A table lock would cover that, but serialize queue workers. Such a row was updated while the statement ran, so the claim reads the database's position in the round trip
of its `RELEASE`. A commit with session effects then takes the rows between the two positions from the feed, and locks those.
