# The losses, wrong answers and leaks that remain

The aim was that default settings reach none with at most one tolerated fault, unless it can be neither fixed nor refused. This entry
classifies each such row of the known issues. The arguments come from reading the code and the linked entries, not from new experiments.

## Fixed or refused

| Issue | Result |
|---|---|
| The lock of a repeated untyped parameter | [Fixed](parameter-types.md) |
| Several texts of one UUID or time, in five rows | [One format per column](sqlite-value-comparisons.md) |
| `->>` and a text parameter; `SELECT $1::int`; a fractional parameter for an integer column; a timestamp through a plain `SELECT *`; the status of a malformed query | Fixed |
| A fractional literal or column for an integer column, on the SQL port | [Rounded](bugs/fraction-in-integer-column.md) |
| Concurrent triggers insert one full-text rowid | [Locked](bugs/index-trigger-replay.md) |
| Float arithmetic in the comparisons of a SQLite rule | [Decimal operators](sqlite-value-comparisons.md#decimals-in-rules) |
| A long decimal in a derived table | Refused where it would be compared as text |

Six rows that were listed as wrong answers are refusals of valid requests, with nothing applied. They moved to that section unchanged.

## Beyond default settings and one fault

| Issue | What it also takes |
|---|---|
| Unmanaged rows after a restore or a failover, an old standby's rows, direct DDL or `setval`, a bypassed guard, a direct `ALTER`, a detached partition, a column that was replaced offline | A change that no peer has seen, which is outside the promises. A restore that lacks a peer's unmanaged rows already stops. See [the arguments](bugs/losses-without-a-copy.md). |
| A rollback of all three copies; a lost vote; an outdated log with a prepared commit | Two or more lost disks, or a lost disk and a crash within a commit |
| A writable former primary | A server failover, and a URL that still names the former primary |
| A replaced row or a repeated key after a resynchronization | A fence, which takes the loss of the database and its mirror, or an eviction |
| A revoked key at an empty node | A lost disk and a partition. Refusing connections would [keep the node from learning](bugs/disk-loss-forgets-revocation.md) the publication. |
| `RETURNING` before an amendment; a row that an amendment hides | `amends`, which is off by default. A block [cannot be fixed](bugs/returning-precedes-amendment.md). |
| The privileges of a trusted role | A grant of `dejima_trusted` |
| An erased value in a `.replaced` file | An operator's restore. The file [may be the only copy](bugs/restore-restarts-retention.md) of direct writes. |

## Reachable, and neither fixable nor refusable

| Issue | No fix | No refusal |
|---|---|---|
| Direct readers during a large join; a canceled join | See [the options](copy-rate.md#partial-copies-stay-visible) | The same |
| Direct reads of an older database | No process of the peer runs between the restore and the read | The same. [A lease failed.](bugs/losses-without-a-copy.md) |
| A backend that is lost after the vote | Its settings, cursors and temporary rows died with it | The commit is decided. The client gets 08007, not success. |
| The author of a side effect | One run of a trigger has one `dejima_origin()`. [An attempt](bugs/side-effect-author.md) opened a guard. | Triggers that write are ordinary. |
| Every member learns the origin | `dejima_origin()` and `reject` rules need it | It concerns every cascade. |
| Two peers that each withhold a change | [One must send first.](bugs/mutual-withholding-releases-all-groups.md) | No node knows the others' views, so it would have to refuse every cycle of waits, also through unrelated tables. |
| Several timestamp formats in a SQLite column | [Both conversions](bugs/first-timestamp-is-incoming.md) and [a collation](bugs/timestamp-compared-in-sampled-format.md) gave other wrong answers | After an incoming first value, the member's own `datetime('now')` would be refused for good. |
| A sequence after a restore | The server counts no cycles, and a replay cannot tell a backward `setval` from an older value | `setval` fires no trigger. A skipped value is within PostgreSQL's own promise. |
| Erased values in PostgreSQL's files | Only a rewrite under an exclusive lock clears a table's pages, and the server's log is outside the peer | It concerns every deletion. |

## Reachable, and not done

| Issue | What a fix would take |
|---|---|
| Concurrent triggers insert one R-tree `id`, or update virtual rows to one rowid | The lock planner would have to know each module's alias of the rowid, and the rows of an `UPDATE`. |
| A fraction for an integer column over HTTP, or from a trigger, a quoted string or a `VALUES` subquery | HTTP statements and triggers have SQLite's own semantics. The other two need their types in the rewrite. A SQL-port read of the value fails clearly. |
| Float arithmetic in a SQLite view, and in the values that a putback stores or looks up | Both would have to [change together](sqlite-value-comparisons.md#decimals-in-rules), and the view's rows would then differ from the copies that other members hold. |
| A value that is withheld from a receiver, but released after a member has refused the hiding change | An order of the abort and the release that rejects no valid write |
