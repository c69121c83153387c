# Comparing timestamps and decimals on SQLite

## Timestamp formats

The format of an incoming timestamp came from a column's first 100 rows at start-up, and was one of two. A column that started
empty, began with NULLs or held `.000Z` values got a second format, so queries of the base table missed or misordered rows.
One stray value changed the format at the next start. Keys were not affected, because a non-canonical key is refused.

The format is now that of most values. Counting them takes 0.4 s of CPU time for 400,000 rows in memory (one run). A column
with only NULL is checked in each applied commit until it has a value. Two alternatives were not built:

- Counting formats in every commit would follow a conversion without a restart, but adds work to every write.
- Refusing a member's write in another format would exclude mixed columns, but breaks statements that SQLite accepts. A column
  without a default whose first value is an incoming one can therefore still get a second format from its member.

## Decimals in rules

`CAST(:fare AS NUMERIC)` rounded, so `new.fare > 100` was false for 100.000000000000000001. Refusing every long value would also
refuse a PostgreSQL quotient under a rule like `new.fare < 0`. The prepared statement instead converts each operand to text and
compares under the decimal collation, at up to three Python calls per comparison of two values. Only a comparison of a computed value refuses.
A statement that merely stores a decimal is unchanged. The proofs still read the statement with its cast.

`new.fare * 100 >= 115` missed 1.15, and `new.fare / 2` truncated a whole fare. Each operator on a shared decimal is now a Python call that
computes in base 10 and returns the nearest SQLite number. Returning text would keep every digit, but `abs`, `round` and subqueries would need
their own rewrites. A putback first kept floats for the values that it stores, because only the float `0.3 - 0.2` gives 0.3 back under the view `fare + 0.2`.
That stored wrong private values without an error. Of the 2,000 incoming amounts from 0.01 to 20.00:

| View | Putback | Floats: wrong, refused | Decimals: wrong, refused |
|---|---|---|---|
| `cents / 100.0` | `new.x * 100` | 271, 0 | 0, 0 |
| `cents / 100.0` | Derived | 0, 0 | 0, 0 |
| `round(v + 0.2, 2)` | `new.x - 0.2` | 650, 0 | 0, 0 |
| `v + 0.2` | Either | 641, 16 | 0, 594 |
| `v * 100` | Derived | 433, 253 | 0, 537 |

So putbacks now compute with decimals everywhere (50488dfd), which removed a condition. A view without `round()` refuses more values, and never took all.

## One format per UUID or TIME column

Parameters used to take the text of the stored row with the same key. That needed the keys of each `INSERT`, the texts of the open
transaction and a tracker of the change feed, and nine tests still failed: a computed key, a derived table or a concurrent insertion
had no row to copy from. A column now has one format, which the capture hook enforces, so a conversion needs only the column.

| Option | Why not |
|---|---|
| The canonical format everywhere | A program that stores 32 hexadecimal digits, as SQLAlchemy and Django do, could not write its own tables. |
| Rewrite other text when it is stored | A later lookup with the same literal would silently miss its row. |
| A format may change when the column is empty again | A parameter that was bound earlier would miss. Candidates only shrink, so any sample is safe. |
| The first trial decides | A refused or rolled-back write would fix the format. Trials instead lock the candidate that they choose. |
| Convert stored parameters at a reader | It cannot see a parent row that the same transaction has inserted, so the first child would never commit. |

Unmanaged tables cannot be checked, so their lookups keep the list of usual texts and the probes for mixed case.
CPU time with 500,000 rows, as the range of three alternating runs on a busy machine:

| Work | Before | After |
|---|---|---|
| Lookup of an indexed time | 254 to 290 ms | 0.7 ms |
| Lookup of a UUID: managed | 0.24 to 0.27 ms | 0.14 to 0.28 ms |
| The same: unmanaged | 0.45 to 0.60 ms | 0.42 to 0.77 ms |
| The same: a `UNION` view of both | 0.49 to 0.93 ms | 0.48 to 0.72 ms |
| Insertion of one UUID | 0.24 to 0.37 ms | 0.16 to 0.24 ms |
| Insertion of 20,000 rows with a UUID and a time | 364 to 482 ms | 541 to 699 ms |
| Opening, with both columns | 3 to 5 ms | 157 to 256 ms |

Timestamps were first left unchecked, because the peer must guess the format of a column that another member writes first. [Now they are checked too.](timestamp-formats.md)

## An independent check of the formats

psycopg in three modes, asyncpg, SQLAlchemy, Django and JDBC stored and found typed UUIDs and times in an empty table and in four formats. Databases of b4dd146
with mixed columns opened whole, also from the mirror. Django's `bulk_create` and `bulk_update` fail at a SQLite member for their casts, whatever the format.

| Bug | Fix (1aedab2d) |
|---|---|
| The logged `UPDATE` failed on a foreign key, and the uniform child column refused its own conversion. At a first start, with foreign keys off, it broke the references. | The script converts all linked columns, and runs as a migration. |
| A first typed parameter could give a column a format that refuses its own default, such as `lower(hex(randomblob(16)))`. | The default's format is preferred. |

The replaced tests stored mixed text, which is now refused. But an upgraded column can still have it, and only `=` was tested there. A test of the other comparisons is back.
