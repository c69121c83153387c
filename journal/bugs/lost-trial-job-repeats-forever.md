# A lost trial job went to other workers without a limit

**Found by** an independent auditor (a model), by reading. No input is known that ends a worker, so only stub workers showed it.

**Symptom.** A job that ends or stalls each worker never finishes while a replacement is ready in time, and takes other jobs with it.

**Cause.** The jobs of a lost worker were resubmitted without a count.

**Fix.** A job that two workers have lost runs in the peer, as with `trial_workers = 0`. An unexpected exception there still stops the peer.

**Cost.** The peer's process runs those jobs.

**Test.** `tests/operations/test_trial_worker_runner.py`
