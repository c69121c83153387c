# The losses, wrong answers and leaks that remain

The aim was that default settings reach none with at most one tolerated fault, unless it can be neither fixed nor refused. This entry
classifies each such row of the known issues. Unless a row links an experiment, its argument comes from reading the code.

## Fixed or refused

| Issue | Result |
|---|---|
| The lock of a repeated untyped parameter | [Fixed](parameter-types.md) |
| Several texts of one UUID or time, in five rows | [One format per column](sqlite-value-comparisons.md) |
| `->>` and a text parameter; `SELECT $1::int`; a fractional parameter for an integer column; a timestamp through a plain `SELECT *`; the status of a malformed query | Fixed |
| A fractional literal or column for an integer column, on the SQL port | [Rounded](bugs/fraction-in-integer-column.md) |
| Concurrent triggers write one rowid of a full-text index or an R-tree, or move rows to one | [Locked](bugs/index-trigger-replay.md) |
| A fraction for an integer column from a `VALUES` subquery or a quoted string | [Rounded, and refused](bugs/fraction-in-integer-column.md) |
| Several timestamp formats in a SQLite column, also after an incoming first value | [Refused](timestamp-formats.md), at the first start and in each write |
| A withheld value is released after a member has refused the hiding change | [The refusal ends the write](bugs/mutual-withholding-releases-all-groups.md) |
| `TRUNCATE` at a MySQL member | [Detected](mysql-check.md), as a bypassed guard is elsewhere |
| Six further gaps of the MySQL back end | [Fixed or refused](mysql-check.md) |
| Float arithmetic in the comparisons of a SQLite rule, and in the values that a putback stores or looks up | [Decimal operators](sqlite-value-comparisons.md#decimals-in-rules) |
| A long decimal in a derived table | Refused where it would be compared as text |

Six rows that were listed as wrong answers are refusals of valid requests, with nothing applied. They moved to that section unchanged.

## Beyond default settings and one fault

| Issue | What it also takes |
|---|---|
| Unmanaged rows after a restore or a failover, an old standby's rows, direct DDL or `setval`, a bypassed guard, a direct `ALTER`, a detached partition, a column that was replaced offline | A change that no peer has seen, which is outside the promises. A restore that lacks a peer's unmanaged rows already stops. See [the arguments](bugs/losses-without-a-copy.md). |
| A rollback of all three copies; a lost vote; an outdated log with a prepared commit | Two or more lost disks, or a lost disk and a crash within a commit |
| A writable former primary | A server failover, and a URL that still names the former primary |
| A replaced row or a repeated key after a resynchronization | A fence, which takes the loss of the database and its mirror, or an eviction |
| Direct DDL or `TRUNCATE` at a MySQL member, for about a second; a foreign key from another database; a MariaDB sequence | A change or an object outside the managed tables. The server has no event triggers, and hides other databases from the peer's account. |
| A direct MySQL reader sees the rows of trials | `READ UNCOMMITTED`, which neither server has by default |
| A SQLite column with several formats sorts as text | Data of an earlier release, which must open, or an operator's migration. The peer logs the conversion. |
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
| A value goes to a member whose refusal it could end | The coordinator knows no rules, so only sending it shows whether it does. | A rule may need two columns that arrive by different paths. |
| Fractions of different lengths before a `Z` sort wrongly within one second | Padding would rewrite the member's rows, or change the text that it writes. | An incoming value with microseconds is ordinary, and so is a column of whole seconds. |
| A sequence after a restore | The server counts no cycles, and a replay cannot tell a backward `setval` from an older value | `setval` fires no trigger. A skipped value is within PostgreSQL's own promise. |
| Erased values in PostgreSQL's files | Only a rewrite under an exclusive lock clears a table's pages, and the server's log is outside the peer | It concerns every deletion. |

## SQLite's own results

These equal what plain SQLite returns for the member's own SQL, and all copies agree. The differential generator requires exactly that.

| Result | Why it stays |
|---|---|
| A view shares `fare + tip` with a float's error | Decimal operators would change the rows that other members already hold, and stop the group at the upgrade. A refusal at `check` would exclude `sum(fare)`. One of each inexact value would reject about [a third of all amounts](sqlite-value-comparisons.md#decimals-in-rules) in local writes. `round()` removes the error. |
| An HTTP statement or a trigger stores a fraction in a private integer column | That is valid in SQLite, as in `DEFAULT (unixepoch('subsec'))`. A shared integer rejects it, and a SQL-port read fails clearly. So no client gets another value than the stored one. |

## Stored data of earlier releases

`tests/operations/test_upgrade*.py` run befe0ab, 683fc72 and b4dd146 from the history.

| What opens | Test |
|---|---|
| Databases of both kinds, logs, mirror directories and processes, backups, HTTP keys and feed cursors, after a kill with two undecided attempts | `test_data_of_the_release_opens_after_a_kill` |
| A mirror alone, with a logged migration | `test_mirror_of_the_release_replays_its_migration` |
| Standbys of both kinds, which befe0ab lacks | `test_standbys_of_the_release_take_over_after_a_kill` |
| SQL-port keys, which were tested only for befe0ab on SQLite, and columns with mixed timestamps | `test_keys_and_mixed_timestamps_of_the_release_open_after_a_kill` |
