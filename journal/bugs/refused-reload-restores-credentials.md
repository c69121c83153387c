# A refused reload restored revoked credentials

**Found by.** An independent tester (a model), clients and guards.

**Symptom.** While a pending write stalled installations, a valid reload removed a token and raised a generation. Both
took effect. A second reload had an invalid migration. When the stall ended, the token and the old key worked again.

**Cause.** The second reload replaced the first before its installation. `Reloader` treated that as a refusal, so the
real refusal rolled back to the files from before both.

**Fix.** `Reloader` remembers the reloads that were in effect when they were replaced. A refusal rolls back to the last
one whose files differ from the refused files. It also becomes the base for later publications, which would otherwise
restore the token.

**Alternative, not built.** Requesting the first installation again would clear the refusal in the peer's status, from
which `dejima reconfigure` takes the result of the second reload.

**Cost.** The first reload's credentials and nodes are in effect, but its rules and migration are not installed. The
status shows the refusal until the next reload.

**Test.** `tests/operations/test_reloader.py`

**Regression.** An independent tester (a model), guards, found that a later publication installed the first reload's files, so it
ran a `migration.sql` that the operator had deleted, or proposed a view that the operator had restored. The rollback now keeps only that reload's credentials and nodes. Shares,
groups and migration come from the files that were accepted before it. `tests/operations/test_deleted_files.py` shows it on real processes.
