# A Datalog share accepted a requested NULL that another share wrote

**Found by.** The known issues listed it. The [check of request constraints](datalog-request-constraint-is-skipped.md) omitted this case.

**Symptom.** A partner sent a row with NULL through a Datalog share and a SQL share of one table. The write committed if the SQL
share's putback ran first.

**Cause.** Only the Datalog putback tested for NULL, and it omits the rows that the view already shows. A peer also drops an incoming
change that it has already sent to that group, so the request may never reach the database.

**Fix.** A NULL counts as a violated request constraint. `check_request` tests for it, and a step whose changes of a Datalog view have
a NULL lists that group in `constrained_groups`, so that `Cascade` keeps the sender's request.

**Option rejected on reading.** Treating every Datalog share as constrained would cost all of them the column-copy shortcut and a trial.

**Cost.** One pass over a step's changes per Datalog view, and at most one more trial if they have a NULL. Not measured. Such a sender
also cannot update another column of a row that shows a stored NULL, as with the Datalog share alone.

**Tests.** `tests/engine/test_datalog_with_other_shares.py::test_requested_null_is_rejected_if_another_share_writes_it`,
`tests/protocol/test_datalog_requests.py::test_null_from_a_sender_with_two_groups_is_rejected`
