# A large key update lost private data or was rejected

**Found by.** Independent tester (a model), commits and large transactions

**Symptom.** An update of 5,000 keys with dependent chunks cost a member behind a relay the private data of 20 rows. Renumbering
in two statements was rejected. The tests found two more forms: a row that the view hides between the statements, and a view that
needs queries.

**Cause.** A chunk boundary could separate a marker from its changes, and a relay forwarded no marker of a row without a change.
Serial chunks also kept the markers of intermediate keys.

**Fix.** Serial chunks give up on any key update, and a receiver runs the step undivided if a chunk has a marker without its
deletion and insertion. A relay also marks the views in which equal rows exchanged their keys.

**Options not taken.** Composing the markers of the chunks misses a row that is hidden in between, or whose joined row moves in
another chunk.

**Cost.** Those transactions are bounded by `max_transaction_bytes`. Independent chunks are not affected.

**Test.** `tests/promises/test_key_updates.py::test_large_key_update_keeps_private_data_behind_a_relay`
