# Independent test of the MySQL port and of SQLite's timestamp formats

## Method

About 450 statements ran on the port and on a direct connection to the same MariaDB 10.11 server, in the text and the binary protocol, and the responses
were compared. The differential generator ran seeds 201, 203, 304, 9100 to 9144 and 9200 to 9208 with `--mysql`.

## Faults that were fixed

| Fault | Cause | Fix |
|---|---|---|
| A MariaDB member with `DEFAULT x'ff'` did not start, and reported a lost connection. Three of 45 new seeds failed so. | `SHOW CREATE TABLE` prints the bytes raw, and the driver decodes UTF-8. | The catalog, the schema monitor and the copy for `check` share one function that reads bytes. |
| A `latin1` client read the bytes 81, 8D, 8F, 90 and 9D as `?`. One that stores UTF-8 that way would write `Á` back damaged. | The server's `latin1` is cp1252 plus those five. | An encoding map with all 256 bytes |
| `ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)` and a counter's `UPDATE` reported the insert id 0. | The server's reply to the peer has 0, probably because a capture trigger runs. | The port reports the value that it already read. |
| After `UPDATE ... LAST_INSERT_ID(0)`, the function kept its old value. | 0 also meant "not set". | An `UPDATE` that has the call and matches a row always sets it. |
| `sql_mode = 'TRADITIONAL'` admitted zero dates. | Only `ANSI` was expanded. | Both are expanded. |
| Preparing `SELECT a.id, b.id ... LIMIT 1` failed with 1060. | MariaDB makes `(... LIMIT 1) LIMIT 0` a derived table. | The client gets those columns at execution. Removing the `LIMIT` instead would miss `FETCH FIRST` and parentheses. |

A prepared date or time parameter is still text, so `? + 0` and `? > ?` can differ from the server. A typed literal would fix that, but the lock planner's handling of one was not checked.
Seed 9119 failed once because a witness's port was in use, and passed later.

## Rows that a session keeps in the server

No test saw, committed or lost such rows.

- One transaction stayed open through 16 events: incoming writes of up to 8,000 rows, putback batches that fail in their second or third round trip, a timeout,
  `KILL QUERY`, an oversized row and result, another session's commit, a function that writes, and `verify`. After each, it read its own value, and two other connections the
  old one. A change of rules then ended it with 1213.
- Six sessions transferred amounts between 300 rows, with savepoints, failed statements, rejected commits and closed sockets, beside incoming writes and two readers.
  Meanwhile the server and the peer were killed twice each, the partner once, and the peer's connections and queries in two sweeps. In the table, no acknowledged commit was
  missing, no refused one was present, and every read had the right sum.

  | Server | Commits | Unknown outcomes | Reads |
  |---|---|---|---|
  | MariaDB 10.11 | 1,323 | 1 | 7,348 |
  | MariaDB 10.11, also with writes of the shared table | 1,365 | 1 | 7,732 |
  | MySQL 8.4 | 678 | 0 | 7,818 |

- An idle session delayed a direct `SELECT ... FOR UPDATE` by 0.8 s. The peer's periodic check of the server rolls the rows back.
- A reset, a change of user and a truncated packet each rolled the transaction back. A change to a wrong or empty token closed the connection, and a read-only token
  could not write. Each of 400 random packets got a response.

## SQLite members

No fault was found. Five schemas (Django's, SQLAlchemy's, two with a default and a plain text column) each took a first value from a PostgreSQL and from a MySQL member.
Typed parameters then worked in all. In the two with neither a default nor another timestamp, `CURRENT_TIMESTAMP` and text with a space were refused, as the known issues
say, and a migration with `replace()` ended that in the one where it was tried.

The printed conversion kept the instants of 11 spellings, at a first start and as a migration after an upgrade from b4dd146. That release's putback had stored
114.99999999999999 cents, which an upgrade does not correct, so the changelog now has that step.
