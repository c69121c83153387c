# Evaluating expressions

## Problem

Views, delegated updates and Datalog each had a compiler to Python, with different checks. Whatever they could not
compile went to the database as SQL that sqlglot had regenerated. That turned `body ->> 'http.status'` into a nested
path and dropped SQLite's unary plus, so a member sent values that its own view did not show.

## Source text

| Option | Result |
|---|---|
| Correct the generator case by case | Rejected: the next version of sqlglot brings new cases |
| Refuse a view whose tokens change in a round trip | Rejected: `IS NOT NULL`, `!=` and `::int` all change |
| Keep each expression's text, with holes for columns and subqueries | Chosen. A hole is a path in the tree, so it survives copying and substitution. |

A wrong precedence in sqlglot then cannot change the SQL. It could still change Python's value, so operands whose
grouping differs between the three parsers are left to the database.

## One term language

The language of delegated updates was the strictest, so the others now compile to it. An operator raises wherever the
databases might disagree, and the caller asks the database. Static types were needed in two places that dynamic checks
miss: PostgreSQL's `smallint` and `integer` overflow early, and it converts the branches of `CASE` and `coalesce` to a
common type. The previous view compiler generated inline source. Closures are slower, but they are safe for terms from
other members, and neither appeared among the 75 costliest functions of a dispatcher's trial.

## Parameter types on SQLite

Decimals and timestamps arrive as text. Binding a decimal as a float would lose digits that a text column can store, so
the rule casts it only where it is an operand. Members store timestamps in several spellings, so no spelling of the
parameter compares correctly with all of them, and a collation does. It costs a Python call per comparison and the use of an
index. `COLLATE` in a view also hides the column's declared type, so result types come from the same query without it.

## Row order

PostgreSQL is asked for the type and collation of each grouped, distinct or summed expression. A `sum` of floats is
refused there. SQLite compensates its sums, and cannot tell a decimal column from a float one, so it keeps them. A write
of any indexed column then evaluates the group again, since only such a write can reorder its rows.

## Delegated arguments

Forbidding every argument outside a plain assignment would have ended the delegation of `waiting / 2 + :amount`.
Permitting all literals would leak the values of clients that inline their parameters. An argument may travel if the old
and the new row determine it, if the committed row has it, or if it is a literal factor, divisor or small number.
