# One boundary around the databases

## Problem

A dialect was the string `"sqlite"` or `"postgres"`. In `engine`, `rules`, `sql` and `model`, 144 lines in 52 files named one,
and most branches had the form "SQLite, or else PostgreSQL". Ten files of the engine imported a back end. The server took
"the URL has no SQLite path" to mean PostgreSQL. A third database would have fallen into those `else` branches without an
error, and in the lock planner a wrong branch means missing locks.

## Decision

Those packages now name no database and import no back end. [architecture.md](../docs/architecture.md#adding-a-back-end) lists the interfaces.

| Question | Options | Choice |
|---|---|---|
| One `Dialect`, or several interfaces? | One class would make a witness and a mirror import sqlglot, because they tokenize SQLite's schema. It would also need the types of `rules`, which lie above it. | `Syntax` has no parser, `Dialect` extends it, and `ViewInspector` has the analyses that need a resolved view or a connection. |
| Defaults for the members of `Dialect`? | Defaults would remove about 50 lines of trivial methods, but a new back end would inherit another database's lock rules. | None. mypy refuses a dialect that omits a member. `Adapter` and `DatabaseSystem` have defaults only for servers and partitions, which a database may lack. |
| One flag for "dynamic types", or one for each consequence? | Such a flag is SQLite's name again. MySQL has static columns, but no boolean type, and converts compared values. | One member for each: `enforces_column_types`, `has_boolean_type`, `converts_compared_values` and so on. |
| How does the engine reach a back end? | A reference from the adapter to its `DatabaseSystem` forms an import cycle. | Methods of `Adapter`, which also work after `close` if they take a URL. |

Mirrors, backups and standbys copy SQLite's file, and the relay and its workers exist only for PostgreSQL. They still import their back end.
That is 61 files, against 66 before, and 29 of them are the two SQL front ends. `tests/test_imports.py` lists them, and fails
on an entry that is no longer needed. `config/` still validates the URLs and gives workers only to PostgreSQL, and `tools/` runs its managed server.

The test also forbids import cycles, including those through functions and annotations.

## What is shared

The estimate was 800 lines less. The source grew by about 1,700 instead: the interfaces and their documentation are new,
and each one-line branch became a declaration and two implementations. There was also far less duplication than the equal file names suggest:

| Part | Finding |
|---|---|
| Feed | Decoding was already shared. The cache of schemas and the page limit became `FeedPager`. |
| Expiry | The limit and the cutoff times became `ExpiryPlanner`. The deletions stay apart, because PostgreSQL does a step in one statement. |
| Replay | The two had different algorithms: SQLite keeps the order of all rows, and PostgreSQL nets each table for set-based statements. Both are now in `engine/commits/replay_plans.py`, and the back ends only build SQL. |

## Cost

The records of `tests/costs` are unchanged. The other figures are from `benchmarks.engine` on a busy machine.

| Per shared write | Before | After |
|---|---|---|
| Python calls, `gimlet` on SQLite | 1,443.1 | 1,443.3 |
| Statements, `production` | 39.33 | 39.33 |
| Python calls per apply, `production` | 46.1 | 46.3 |
| CPU µs, `production` with 6 fleets, three pairs that ran at the same time | 2,844; 3,610; 3,416 | 2,838; 3,603; 3,354 |
| The same, two pairs that ran one after the other | 3,503; 3,580 | 3,677; 3,740 |

In the last row the server's CPU time also rose by 2 to 4% for the same statements, which suggests that the machine's load changed.
The first shared expiry planner added one call to each apply, and only the counts showed that.

## SCRAM stays our own

`scramp` 1.5.0 is well kept, but fits neither side:

- Its server refuses the empty user name that PostgreSQL's clients send. It also checks one password per user, and the SQL port accepts any of several tokens.
- Its client derives the key at every login: 1,570 µs on the event loop, against 9 µs for a proof from our cached key.
- It refuses a password that SASLprep forbids, such as one with an emoji. PostgreSQL uses such a password unchanged.

## Wrong guesses

- A `cast` hid a third implementation of `Backend` from mypy, the one that compiles rules within a migration's check. Twelve tests found its missing method.
- A test of migrations failed only after another one. A module that had become a lazy import copied a limit while that test had patched it.
