# An independent check of the MySQL back end, and of three protocol fixes

A developer (a model) who had not written this code tested it with new inputs, on MariaDB 10.11 and MySQL 8.4.

## Method

| Part | Inputs | Oracle |
|---|---|---|
| Read locks | About 200 reads with implicit conversions, MySQL's operators and joins across types and collations, against 8 writes | If a write changes the result, the locks conflict |
| View deltas | 35 views over enums and case-insensitive text, with 17 writes each | The whole view |
| Capture | 17 schemas with unusual types, keys, triggers and actions | The committed rows equal those of the trial |
| Constraints and triggers | 20 pairs of concurrent writes | They conflict |
| Sessions of the SQL port, at d8747544 | 1,400 random statements of two interleaved sessions, with savepoints, failures and 10 kills of the writer's connection | A model of the rows, at both members |
| Faults | `history run --database mysql --kind kill-database --faults 12 --seed 77`, and the recovery generator with seeds 710 and 711 | No violation in 750 commits and 5 kills of the server |

## Findings (0624a04f)

| Bug | Remedy |
|---|---|
| On MariaDB, an update that changes nothing committed a new `ON UPDATE` time, which its trial had not stored | The capture compares `NEW` with the stored row. A table without a primary key is refused. |
| Two overlapping periods of a key `WITHOUT OVERLAPS` did not conflict, so both could be decided | Refused |
| A `BEFORE` trigger reads 0 for an `AUTO_INCREMENT` column, but the lock was on the final value | That column counts as assigned, and so does a generated one |
| MariaDB compares an invalid date as `0000-00-00` | Such a read locks the table |
| A surrogate code point raised `UnicodeDecodeError` in the trial | `invalid_value` |
| A replay does not advance a MariaDB sequence, so a restore would repeat its values (from reading) | Refused in defaults and triggers |

The first fix of the first bug lost real updates, and only the probe's `TIMESTAMP` column showed it: in a MariaDB trigger, `at <=> NEW.at` is false for equal values
of that type, while `=` is true. The test now asks whether the stored text differs, so a miss keeps the update.

## TRUNCATE

| Option | Result |
|---|---|
| An empty child table, whose foreign key makes the server refuse it | Not built. Frameworks truncate with `foreign_key_checks = 0`, a table without a key cannot have one, and it would block the member's own DDL. |
| A transaction that holds the tables' metadata locks | Not built. All later queries would queue behind the waiting statement. |
| Noticing an empty table | Not built. One insertion by the peer hides it. |
| **A read in an older snapshot** | Both servers answer with error 1412 after `TRUNCATE`, also without key checks and after new rows, and not after `CREATE INDEX` or `ANALYZE`. It needs no privilege. |

`OPTIMIZE TABLE` gives the same error, so the peer only compares its copies, and does not refuse writes.

## The protocol fixes

| Commit | New inputs | Result |
|---|---|---|
| 4577e306 | 90 simulated runs in which an app's or a fleet's group changes or ends at a random point of 80 batched claims, with delayed trials and rejections | Exactly the committed rides have vehicles, at all members |
| 17c313f1 | 60 simulated runs that remove one to three members, while one is down, suspended or uninformed, or beside a restart or a join | No removed member got a later value |
| e438a1cf | None. 88bcd17e had replaced its rule, and that was only read. | |
