# Commits of another table aborted a session

**Found by.** Independent auditor (a model), commit protocol

**Symptom.** A `REPEATABLE READ` transaction on a private table got 40001 after 60,000 inserts into another table.

**Cause.** `CommitHistory` keeps 50,000 keys, and treated every older snapshot as stale. Before the first session it kept
none.

**Fix.** For each key name (a table or an index) and mode, it keeps the position of the last evicted commit. Without a
reader it keeps 2,000 keys. Beyond 50,000 keys, commits of other rows of the same table still count as a conflict.

**Cost.** One pass over the keys of each commit.

**Test.** `tests/protocol/test_evicted_history.py`
