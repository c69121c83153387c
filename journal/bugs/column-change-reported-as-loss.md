# A lost column change was reported as lost writes

**Found by** the recovery generator (seeds 8 and 9).

**Symptom.** A restored database had every commit, but lacked a column change that was made while the peer was stopped. The peer said
that the log continued. `resynchronize` then erased that complete log and reported lost private writes. The peer gave the same error
if the log, and not the database, lacked the change.

**Cause.** One error stood for all three cases, and the commands protected only commits.

**Fix.** The peer says that the database has every commit, and names the table. It still refuses to start, because the change may have
filled columns. `resynchronize` and `uninstall` refuse without `--discard-log`. A log that precedes the database's change is accepted,
and the witnesses then report it as old. The generator's expectation was right and is unchanged.

**Cost.** None measured.

**Tests.** `tests/operations/test_last_copies.py`
