# One SQL front end

## Problem

Locks, views, proofs and parameter inference each tokenized, parsed and resolved SQL in their own way. Two write skews
committed because the lock planner bound a column to another table than the database did: `a, b JOIN c USING (id)` on
PostgreSQL, where a comma binds less tightly than `JOIN`, and `SELECT (w.id), d.id` in a SQLite subquery, where the
parenthesized column keeps its name and comes first.

## Decision

`dejima.sql` has the only lexer, parser entry and resolver. The resolver assumes that the database accepts the text, and
answers "uncertain" wherever the database chooses a name or the dialects' rules are obscure. Each pass turns that into its
own safe result: a table lock, a refused view, an unproved rule or a text parameter.

| Option | Result |
|---|---|
| sqlglot's typed function nodes | Dropped. They reorder arguments and hide names, so an overloaded `to_date(2)` was not seen as a call. Every call is now anonymous. |
| Recognizing aggregates by node type | Broke with that change, and the commutation test failed at seed 35. Any function that is not known to be scalar now counts as an aggregate, which also covers members' own. |
| Refusing what the parser cannot read | Kept for HTTP. A session instead locks every table that the text names. |

SQLite's authorizer reports the tables of each compiled statement, and one that no plan has gets a table lock. It is not
called for `USING` columns, so it is a check on the planner and cannot replace it.

## Literals

Statements that differ only in literals share a template. A parameter differs from a literal in more places than was
assumed: a select list that `GROUP BY` or `DISTINCT ON` repeats, `current_timestamp(0)`, arguments of `concat` and
`jsonb_build_object`, `'1'::interval day`, `-2147483648`, and a string before `BETWEEN`, which gets two types. Running
only the original text would avoid all of these, but prepare and inspect every distinct statement. Instead the positions
that are lifted became a closed list, and a test compares them with PostgreSQL.

## Cost

On the `production` profile in one process, lock planning took about 130 of 3,400 µs of CPU per shared write, summed over
all participants: 47 for reads, 54 for row operations, 17 for intention locks and 10 for templates. Resolution runs once
per template.

## Differential generator

`tests.generators.differential` failed for 9 of the first 13 seeds on 0.1.0: putbacks that rewrote unchanged columns,
lifted `GROUP BY` literals, and refused `MERGE` and writing `WITH` clauses. It assigns unique columns only in one-row
statements and uses only commutative triggers, because the two databases may visit rows in different orders.

## Lowest versions

The first run with exactly the lowest versions found two more faults: lark 1.2.0 cannot be installed, and with apsw 3.51.3
each peer stopped at its first checkpoint.
