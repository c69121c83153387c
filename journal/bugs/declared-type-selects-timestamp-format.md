# A column's declared type selected its timestamp format

**Found by** an independent tester (a model), SQL and clients. An unreleased regression of 68228fb.

**Symptom.** A SQLite application used only ISO 8601 text. Its empty `DATETIME` column stored an incoming 18:00 with a space as
separator, so a `DELETE` of the rows before `...T09:00:00+00:00` removed that row at both members.

**Cause.** The types `DATETIME` and `TIMESTAMP` counted as evidence of SQLite's own format. Applications use them with either format.

**Fix.** The declared type is ignored. Without a default, a trigger or a stored value that shows a format, the column gets the
canonical one, as in 683fc72.

**Cost.** The [known issue](first-timestamp-is-incoming.md) applies to these types again.

**Test.** `test_delete_with_iso_text_keeps_a_later_first_incoming_value`
