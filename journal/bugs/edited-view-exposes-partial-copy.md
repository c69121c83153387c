# Editing a view exposed a partial copy

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** A joiner corrected its view after a refusal. Queries then returned the rows copied so far.

**Cause.** The new record of the group lost its list of copied tables.

**Fix.** The list stays until the join ends or is canceled. Reads and writes of the partial copy stay refused, and it
ranks below complete copies as a source.

**Alternatives.** Continuing the copy is unsafe: the new view may show rows that the member had before.

**Cost.** The join resumes only with `replace_rows`, as the refusal says.

**Test.** `tests/protocol/test_joins.py`
