# Commands without the peer's `--data-directory`

**Found by** an independent tester (a model), operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `peer restore` replaced the SQLite file of a running peer. `resynchronize` and `uninstall` wrote to it too. | Only the data directory was locked. | The peer and these commands also lock `FILE.lock`, beside the resolved file. |
| `peer uninstall` reported an erased log that still existed. | An empty directory counted as erased. | It refuses a directory without a log, unless it has `--discard-log`. |
| `dejima diff --export` wrote the rows of `schema.sql` silently. | That is the intended input before a first start. | It prints a note with the path, as `explain` does. |

**Cost.** One more file beside the database, and a new refusal of `uninstall` for a peer that has never started.

**Test.** `tests/operations/test_wrong_directory.py`
