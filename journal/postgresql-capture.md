# Capturing row operations in PostgreSQL

A trial must report every row operation in execution order, including those of triggers, of foreign-key actions and of a
statement that then fails, and it always rolls back. The adapter may use no extension.

| Option | Outcome |
|---|---|
| Logical decoding | Not built: it does not deliver rolled-back work, and changing `wal_level` needs a restart. |
| `RETURNING` | Not built: it misses triggers and cascades, and has no old image before PostgreSQL 18. |
| AFTER triggers that fill a table | Not built: events queue until the statement ends, so when the member's trigger for row 1 updates row 2, that update is recorded before row 2's earlier one. A failed statement also loses the table, and reading it is another statement. |
| BEFORE triggers | Not built: they fire for rows that `ON CONFLICT` skips, and do not see generated columns. |
| **The WHEN condition of an AFTER trigger, which raises an INFO notice** | Chosen. The server evaluates it directly after each row change. It returns false, so no event is queued. Notices arrive with the result and survive the rollback. The same function refuses other writers. |

Capture costs 57 us of the 192 us of server CPU time of a one-row trial, and 12 us of 58 us in the client (conditions as
in [postgresql-round-trips.md](postgresql-round-trips.md)).

## What went wrong

- **Notices are not transactional.** A PL/pgSQL `EXCEPTION` block undoes writes whose notices have already left. If any
  function of the schema has a handler, each notice carries a counter that is kept in a transaction-local setting, and the
  client reads the counter after the statement. Such a schema pays one more round trip per write and gets no prefetching.
- **A row that moves between partitions is reported three times:** as a deletion, an insertion and an update of the root.
  The first guess was that this happens only when a foreign key references the table, and that the client could recognize
  the third event by its values. The replay property test refuted that. The condition now compares `tableoid`.
- **Replayed operations were captured again** when preparing a new statement flushed the queue with the notice handler
  installed. The conformance tests missed it because their statements were already prepared. SQLAlchemy's test found it.
- **Sequences are not transactional either,** and a rolled-back `nextval` is not flushed, so a crash or a failover can hand
  out a key twice. Advancing a sequence to the largest recovered key would push it into another member's key range. An
  inserted image therefore carries the sequence's own last value.

## Making it transactional

The counter above was enough for trials. A client's own connection can reset it, roll back to a savepoint, forge notices and
commit by itself.

| Option | Outcome |
|---|---|
| Rows in a temporary or unlogged table | Not built: every rolled-back trial leaves dead rows, and a failed statement loses the rows that its locks need. |
| Images in a transaction-local setting | Not built: appending is quadratic, and a client can set it. |
| Ask `pg_xact_status` about each row's `xmin` or `xmax` | Not built: `xmax` may be a multixact, and notices stay forgeable. |
| A held cursor that fails at commit, as the guard | Not built: `CLOSE ALL` removes it. |
| **Make the trigger a deferred constraint trigger** | Chosen. The server's event queue is transactional, in memory and closed to clients. The notices give images and order, the events confirm them, and a pending event stops a commit. |

Server time in us, the median of nine interleaved runs:

| | One-row update, 32 per round trip | Per row of a 3,000-row update |
|---|---|---|
| No capture | 24.7 | 5.4 |
| Notices alone | 39.7 | 16.0 |
| With the queued event | 40.5 | 16.9 |
| With fixed output settings too | 46.2 to 48.6 | 21.3 to 22.0 |

A row was first identified by table, `ctid` and `xmin`. A row that is routed to a partition has no `xmin` in a WHEN
condition, so insertions omit it. `session_replication_role = replica` is answered by an `ENABLE REPLICA` trigger, which only a
table's owner can create. No way was found to refuse or detect such a write without ownership.

## Deferred constraints

`SET CONSTRAINTS ALL IMMEDIATE` checks only events that were queued, and replay with triggers off queues none. The commit
of an interactive transaction is such a replay. Deferred foreign and unique keys are therefore checked by queries on the
captured keys. Constraint triggers cannot be, so they fire when the client's statements end.

## Losing the server

Reconnecting in place would need a second recovery path, for a commit of unknown outcome and for a server that returns with
fewer commits. The peer replaces its process instead, and crash recovery covers both. That costs one start-up.

It also closed all ports for each terminated backend, so the peer now reconnects in place in the simple case: the same server
has the last known position, or that of the commit in flight. The position row's key makes a repeated apply fail. Any other
state still replaces the process.

Apply first ran with `synchronous_commit = off`, since the peer's log is durable. The history checker then saw a direct read
lack an acknowledged write after a server crash: the server accepts readers before the peer has replayed its log. Apply now
follows the member's setting, which is `on` by default.
