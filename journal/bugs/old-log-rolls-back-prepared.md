# A start with an old log rolled back a committed transaction

**Found by.** A developer (a model), prepared transactions, from reading. The test reproduces it.

**Symptom.** A restored server held an acknowledged transaction as prepared. The peer started with a copy of its log that ended at the
database's position, rolled the transaction back, and was then fenced. The complete log could no longer recover its unmanaged rows.

**Cause.** Such a log has no gap. Only other nodes can tell that it is stale, and the rollback preceded their answers.

**Fix.** If the log ends at the database's position, the rollback waits until the peer is ready. With an undecided vote, it waits
only until the witnesses have approved the start. That vote's apply precedes readiness, and would wait forever for an aborted
transaction's locks. A peer accepts no decision before the approval.

**Cost.** An aborted transaction keeps its locks until then. A start that also changes the managed tables is refused until the peer has
run with its previous files, as for an undecided transaction. The time is unmeasured.

**With a commit to replay.** The rollback first stayed immediate there, because the replay precedes any message and would wait for the
transaction's locks (`test_restart_rolls_back_an_aborted_transaction_before_it_replays`). That lost a commit if the server had prepared it before it
applied an earlier one, and the log's copy ended between the two. The transaction now stays unless it blocks the replay. Blocking proves its abort:
a later commit could not have held that lock while the earlier one was first applied.

The rollback is still immediate if the replay may have to guard a table, which a prepared transaction can prevent. No transaction is
prepared during a migration, so that loses nothing by reading.

**Open.** That also applies if the replayed segments have a table image, or a table that the database does not guard. The loss then
remains possible, and has no test.

**Tests.** `test_start_with_an_old_log_keeps_a_prepared_transaction`, `test_old_log_with_an_undecided_vote_keeps_a_prepared_transaction`
and `test_unlogged_transaction_does_not_block_the_apply_of_a_recovered_vote`
