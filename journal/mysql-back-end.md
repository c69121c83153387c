# A MySQL back end with one writer connection

## Problem

A member with MySQL or MariaDB could not join. Those servers have no switch for triggers, no transactional DDL and no deferred
constraints. Their foreign-key actions fire no trigger, and their default collations ignore case and accents.

## Decision

`backends/mysql` has about 3,500 lines, and follows SQLite's shape: one connection runs all trials and applies. Triggers write row
images to a table that each trial rolls back, and a commit replays the images. [mysql.md](../docs/mysql.md) lists what is refused.

| Question | Options | Choice |
|---|---|---|
| How does a replay skip triggers? | The design's `IF @dejima_replay IS NULL` loses rows, see below. | `foreign_key_checks = 0` on the connection that holds the writer's named lock. A replay needs that setting anyway. |
| Who may write? | `USER()` would admit any client with the peer's password, and a second peer. | The holder of the named lock. |
| What stops an implicit commit inside a trial? | XA makes it an error, but costs three more statements per trial. | Plain transactions. The peer refuses DDL and `CALL`, and the server refuses them in triggers and functions. |
| Lock keys of case-insensitive text | `WEIGHT_STRING` costs a round trip per key, and Python's case folding differs from the server's. | The weights of all code points are read at the start, in 0.2 s per collation. Collations with contractions lock the table. |
| Foreign-key actions | Emulating them in triggers changes which of the member's triggers fire. | A write that would cascade is refused. |
| Direct DDL | MySQL has no event triggers. | A thread compares the definitions once per second. A write that affects rows but captures none is refused at once. |

## The user variable that lost rows

On MySQL 8.4.2, a trigger keeps the result of `@name IS NULL` from its first run in the table cache, if the connection of a later run has
never defined that variable. Connections whose ids are equal modulo 16 share a cache. So after one replay, another connection skipped its triggers.

| Condition in the trigger | Sequences of connections that lost rows, of 64 |
|---|---|
| `@replay IS NULL`, MySQL 8.4.2 | 6 |
| `NOT (@replay <=> 1)` | 0 |
| `@@foreign_key_checks` | 0 |
| `@replay IS NULL`, MariaDB 10.11 | 0 |

The second form depends on the optimizer too, and any client could set the variable. The capture triggers must not depend on either.

## Wrong guesses

- `CAST(x AS CHAR(40))` seemed to keep all digits of a computed double. MySQL rounds one of more than 22 characters, so a replay stored
  -1.23456789012346e-100 for -1.2345678901234567e-100. Only `JSON_ARRAY` is exact on both servers. MariaDB, which CI runs, has no such limit.
- Spaces around a parameter seemed harmless. They turned `1--:x` into a comment.
- One difference that the generator reported was the reference's fault. If a table has a `BEFORE UPDATE` trigger but no `BEFORE INSERT` trigger, MySQL 8.4.2
  repeats an update's "cannot be null" error in later inserts. Every managed table has both.
- Recursive queries seemed to need no setting. After 1,000 iterations MariaDB returns a partial result with a warning.
- PyMySQL builds a TLS context for each connection, in 100 ms, unless `ssl_disabled` is set.

## Speed

The target for the `production` fleets' writes is a p99 within 1.5 times that on PostgreSQL. With the command of the manual, at bf2cb82d and alternately:

| Fleets | p50 in ms | p99 in ms |
|---|---|---|
| MariaDB | 13.0, 13.1, 12.1 | 38.8, 41.3, 31.1 |
| PostgreSQL | 11.0, 10.8 | 30.9, 31.7 |

The two pairs give 1.26 and 1.30. Another program saturated the cores in the third PostgreSQL run. On cores that were 97% busy in both runs, two pairs
gave 1.2 and 3.0. A booking takes four or five round trips at a fleet, where PostgreSQL takes one, and a trial waits for an apply's sync.

**At a higher load the target is missed.** These runs alternate PostgreSQL at a5b4dd1c and MariaDB at 390e7902, with `--scale 0.01 --fleets 20 --rate 500`
and the default apps and dispatchers, on 32 EPYC cores. All verified, but in the first pair, and in MariaDB's second run, some writes failed or timed out.

| Fleets | p50 in ms | p99 in ms | Steal time in % |
|---|---|---|---|
| MariaDB | 65, 43, 56 | 7,110, 3,207, 1,645 | 23, 11, 15 |
| PostgreSQL | 133, 45, 31 | 1,626, 145, 103 | 40, 16, 11 |

Half of the CPU time was idle, and a fleet's median trial and apply each took about 7 ms. That suggested that the largest fleet's one
connection was saturated. Runs with at most 1.1% steal time, on 16 Xeon cores of a busy machine, do not confirm it. They have the same options, and last 15 s:

| Standard writes' p99 in ms, alternately | MariaDB | PostgreSQL | Ratio |
|---|---|---|---|
| Before d8747544 | 56 (one fleet profiled), 60, 37 | 25, 40 | 2.3, 1.5 |
| After it, with more load from other programs | 88, 136, 224 | 50, 78, 64 | 1.8, 1.7, 3.5 |

- In the run with 60 ms, the largest fleet, with 92 writes/s, had a p99 of 71 ms. One with 14 writes/s had 77 ms. In the profiled run, a fleet's trial
  waited a median of 0.1 ms for the connection. Only in the two slowest runs was the largest fleet's median much higher, at 54 to 63 against 40 ms.
- With `innodb_flush_log_at_trx_commit = 0`, one run gave 52 ms. So the apply's sync, which a second connection would hide from trials, is a small part.
- Each trial and apply is simply slower. In the first pair, a fleet's median trial at the origin took 1.9 against 1.2 ms, and its apply 2.6 against 1.2 ms.
- At 200/s, the server's log of all statements attributed 28% of their time to commits. Another 28% went to the 20 peers' reads of
  `information_schema.triggers`, at 27 ms each. A member with its own server pays that only once per second.

| Change | Result |
|---|---|
| PostgreSQL's filter of idempotency keys, now in the engine | Kept: one round trip and one statement less per write at its origin |
| Fewer statements per request | Not done: each costs about 30 µs |
| A cheaper comparison of definitions | Not done: it takes 3.4 ms of the server's CPU per second for ten tables |
| Putbacks of many rows in one round trip | Kept: [three times faster](mysql-port.md#speed) |
| A second connection for applies | Not done: see above. It would also make applies wait for the InnoDB locks of trials. |
| Sending a trial's statements ahead, as `SupportsPipelining` does on PostgreSQL | Open, and the most likely way to the target |

## Runs on MySQL 8.4.2

CI runs MariaDB 10.11.19. With conda-forge's MySQL first on `PATH`, at fba8cbb0:

| Check | Result |
|---|---|
| `pytest tests/promises tests/engine tests/backends/mysql -k mysql` | 364 passed, and 2 expected failures that the other databases share |
| `differential --mysql`, seeds 100 to 130 | No difference |
| `recovery --mysql`, seeds 100 to 102 | No failure |
| `dejima history run --database all --faults 40 --rate 40 --seed 7` | No violation in 2,866 writes |
| The same with `--database mysql --kind kill-database --faults 16 --seed 8` | No violation in 2,028 writes and 8 kills of the server |
