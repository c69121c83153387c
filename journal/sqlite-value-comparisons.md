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
