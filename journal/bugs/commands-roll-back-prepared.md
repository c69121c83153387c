# Resynchronize and uninstall rolled back a committed transaction

**Found by.** A developer (a model), prepared transactions, from reading.

**Symptom.** A physical PostgreSQL restore held a prepared transaction whose commit was in a missing log segment. The commands
rolled it back without a message, so its unmanaged rows were lost even after the segment was restored.

**Cause.** Both accept a gap in the log, and their recovery took each prepared transaction without a record as aborted.

**Fix.** Without `--discard-log`, they roll nothing back, and refuse with the transaction's name. `peer resynchronize` also refuses
if one stays prepared after its replay, because the new log would not have it.

**Cost.** An aborted transaction that is still prepared needs a start of the peer or `--discard-log`. With that option, the rollback
still precedes the command's other checks.

**Test.** `tests/operations/test_prepared_restores.py`
