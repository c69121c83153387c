# A chain of key joins lost the row that leads to private data

**Found by** following a lead of an independent tester (a model), SQL and clients.

**Symptom.** In `cab LEFT JOIN radio LEFT JOIN antenna`, the antenna has a private column. An update of all shared values to NULL
deleted the radio and kept the antenna, or got `foreign_key_violation`. On PostgreSQL, a key update got that code even under
`ON UPDATE CASCADE`.

**Cause.** The deletion of the middle row tested only shared values. A key update moved the last table first.

**Fix.** The middle row stays while a kept row is joined through it. A referenced row moves before its referrer.

**Not a bug.** Without a foreign key, a deletion keeps the antenna's private data, as it does in a single key join. An insertion with
that key and another value is then rejected, and changes nothing.

**Cost.** One more lookup in an update through such a chain.

**Test.** `tests/engine/test_key_updates.py::test_chain_of_key_joins_keeps_the_row_that_leads_to_private_data`
