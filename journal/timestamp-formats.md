# One separator and offset per SQLite timestamp column

## Problem

SQLite compares timestamps as text. With `2027-01-08T10:00:00+00:00` and `2027-01-08 18:00:00` in one column, the second sorts first, and a
parameter finds only one kind. Three expected failures showed it. [Conversions](bugs/first-timestamp-is-incoming.md) and
[a collation](bugs/timestamp-compared-in-sampled-format.md) had given other wrong answers. A refusal had been dismissed without a trial, because a member's own
`datetime('now')` would be refused after an incoming first value.

## Decision

The check of [UUID and time columns](sqlite-value-comparisons.md#one-format-per-uuid-or-time-column) covers timestamps too (36210434). It replaces the tracker that counted the
formats of each column. The feared refusal exists, but it names the text to write, and a migration ends it. The guess for an empty column now evaluates its default
and its triggers' `strftime`, so the schema's own writes pass.

| What must be uniform | Result |
|---|---|
| The separator, the suffix and the padding of the fraction | Built first. It broke the manual's own `updated_at` example: an incoming first value got six digits, and `datetime('now', 'subsec')` was then refused for good. One value rarely tells the padding, so a column also stayed undecided, and was scanned again after each large commit. |
| **The separator and the suffix** | Padding does not change the order, except before a `Z`. The example and all other documented ones pass. |

A parameter must then find each padding. The texts of one instant are adjacent in the order, so a range takes the shortest or the longest, by its direction, and keeps its index.
An equality becomes a list of up to four texts. Any other comparison uses the collation, unless the value has only one text.

The candidates are no finite list, since the suffix is any offset. So the first writes of a column lock the bits of a hash of their choice, and conflict only if those differ.

## Cost

CPU time with 500,000 rows, one shared and one private timestamp column, in three alternating runs on a busy machine:

| Work | Before, ms | After, ms |
|---|---|---|
| Opening, which now reads both columns | 703 to 953 | 636 to 877 |
| Insertion of 20,000 rows | 305 to 404 | 319 to 394 |
| 20,000 incoming rows | 328 to 501 | 410 to 492 |

Four test files and the differential generator stored several formats, and were changed. One had ISO rows and a trigger with `CURRENT_TIMESTAMP`, which users will have too.
The first start refuses that with its conversion, since otherwise every update would fail. An upgraded member keeps such a column unchecked.

## Wrong guesses

- `strftime` seemed enough for the conversion. It keeps only milliseconds, and reads no offset such as `+00`.
- A default in another format seemed a reason to refuse the start too. But an application that always sets the column never uses it.
- The generator was not run before the change landed, and failed for two of seven seeds until its next commit.
