# A migration turned every incoming insert into a rejection

**Symptom.** Django adds a required column and drops its default. That committed, and partners' inserts failed from then on.

**Cause.** An operation that cannot be derived is a rejection with a note, not an error, so the rules still compiled. A written `INSERT`
without the column compiles too.

**Fix.** A derived putback keeps the default that a PostgreSQL migration drops from a required column. The migration stores it in the comment
of the peer's schema, so the log and dumps have it. For all other cases, and on both databases, the check of a migration counts the kinds of
change that each share rejects because of its schema. It refuses an increase, and names the remedy.

**Wrong guess.** I first only refused. That failed the framework test: Django sends both statements in one transaction, and a `policy` line
cannot name the column before it exists, so an ordinary `migrate` had no way through.

**Test.** `tests/operations/test_migrated_putbacks.py`
