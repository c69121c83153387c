# A valid write was `invalid` after an apply canceled its trial

**Found by.** A developer (a model), with `history run` on `production`, seed 5, on saturated cores.

**Symptom.** One booking of about 106,000 writes got `statement_timeout` after 0.4 s. That refusal is final, so a client does not repeat it.

**Cause.** The server's log shows a cancellation of a trial's query then, as a blocked apply sends. Only the code that reads a statement's rows
told such a cancellation from a timeout. One that arrived while the trial prepared a statement, or ran a queued call, counted as a timeout.

**Fix.** The connection records in each server error whether it is a cancellation before the time limit. Every path of a trial
turns that into `database_busy`, and the protocol repeats the trial.

**Cost.** None outside the error path.

**Test.** `test_trial_that_is_canceled_while_it_prepares_a_statement_is_only_busy` in `tests/backends/postgresql/test_concurrent_apply.py`
