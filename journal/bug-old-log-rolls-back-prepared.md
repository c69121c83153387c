# A start with an old log rolled back a committed transaction

**Found by.** A developer (a model), prepared transactions, from reading. The test reproduces it.

**Symptom.** A restored server held an acknowledged transaction as prepared. The peer started with a copy of its log that ended at the
database's position, rolled the transaction back, and was then fenced. The complete log could no longer recover its unmanaged rows.

**Cause.** Such a log has no gap. Only other nodes can tell that it is stale, and the rollback preceded their answers.

**Fix.** If the log ends at the database's position and has no undecided vote, the rollback waits until the peer is ready.

**Cost.** An aborted transaction keeps its locks until then. A start that also changes the managed tables is refused until the peer has
run with its previous files, as for an undecided transaction. The time is unmeasured.

**Open.** The rollback stays immediate if the log has an undecided vote or, from reading, a commit to replay. That apply precedes
readiness, and would wait forever for an aborted transaction's locks (`test_restart_rolls_back_an_aborted_transaction_before_it_replays`).
So the peer does not resolve the transaction as the alliance decided. `test_old_log_with_an_undecided_vote_keeps_a_prepared_transaction`
is an expected failure.

**Test.** `test_start_with_an_old_log_keeps_a_prepared_transaction`
