# A script's settings changed the values of its logged rows

**Found by.** Independent tester (a model), SQL port. The other cases came from comparing migrations with a plain database.

**Symptom.** With `array_nulls` off, a NULL element became the text `NULL`: in the rows of a `migration.sql`, and in an added default. With
a low `extra_float_digits`, an added default was rounded. If `array_nulls` was off for the whole database, the peer's own connections had it too.

**Cause.** Only the copy of a rewritten table parsed its literals with fixed settings. Changed rows and defaults used those of the script.

**Fix.** All three kinds of logged rows are one kind of block, which converts values with the settings of their recording and then restores
the script's. The peer's connections fix `array_nulls` and `xmloption`. The check restores every setting that the script has changed, and
refuses a change of `standard_conforming_strings`, under which the logged text would have another meaning.

**Cost.** About 700 bytes of log per statement and table.

**Test.** `tests/engine/test_migration_effects.py`, and `test_added_default_commits_as_the_session_read_it_in_any_settings`
