# The relay misjudged five kinds of statement

**Found by.** Independent testers (models), SQL port of PostgreSQL members and applications on it.

**Symptom.** (1) An unmanaged write after `SEARCH` or `CYCLE` was rolled back while the managed rows committed. (2) A
prepared call lost the notification that its function had gained. (3) A syntax error in a `DO` body ended the transaction
block. (4) A violated deferred constraint of a temporary table was found after the vote. (5) Rows of a table without columns
were acknowledged and lost.

**Cause.** (1) A write was recognized only after a parenthesis. (2) Prepared statements were classified once for each schema.
(3) Any error of the grammar was attributed to the query string. (4) Deferred work ran only for permanent tables. (5) An
empty row image counts as no row.

**Fix.** (1) The classifier knows each way in which a `WITH` list can end. (2) A new classifier invalidates them. (3) The
server parses the query string to decide. (4) Writes to temporary tables run all deferred work before the vote. (5) Such a
write is refused with 0A000.

**Cost.** A query string with `ROLLBACK` or `RELEASE` before its last statement is parsed once more, which logs an error in
the server.

**Test.** `tests/frontends/postgresql_relay/test_statement_effects.py`
