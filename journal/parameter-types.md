# The type of an untyped parameter in a lock

A lock plan assumes that an untyped parameter has the type of the column that it is compared with. That holds for one use.
With several, PostgreSQL takes the type from one of them: `real_column = $1 AND id = $1` with 16777217 reads id 16777216, and
locked 16777217. The SQL port, `EXECUTE` and an HTTP string parameter all had the error.

| Option | Result |
|---|---|
| Find the uses that may decide the type (b5e4dda8, for casts to text) | Missed the rounding case within minutes. A complete version is PostgreSQL's type resolution. |
| Lock the table for every repeated parameter | Not built: `sender = $1 OR receiver = $1` is ordinary input. |
| Over HTTP, number each use separately | Not built: a select list then no longer matches its `GROUP BY`. |
| Ask the server for every untyped parameter | Not built: psycopg sends all strings untyped, so each new text of a short session would cost a round trip. |
| Ask the server only if an untyped parameter is repeated | Chosen. One Describe per text and session, or per text and schema over HTTP. None afterwards. |

`PREPARE` is now described at once, which replaced a list of type names that keep an integer's digits.
A session's cache ends with its modes, because both depend on the search path and on temporary objects.

An independent check ran 198 statements with a repeated string, over 18 column types, against a plain server. Rows and errors were equal in autocommit,
in a transaction, in a pipeline, prepared and over HTTP.
