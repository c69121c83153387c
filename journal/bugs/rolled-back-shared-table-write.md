# A write to a shared table commits although a function rolled it back

**Found by.** An independent tester (a model), SQL port.

**State.** Fixed by a refusal (loss; B3, S2).

**Symptom.** At a PostgreSQL member, an update of a shared table calls a function that updates the same table and undoes that in
an `EXCEPTION` block. The function's update commits at all members.

**Cause.** The view's trigger reports each row in a notice, which no rollback retracts. It accepted every write to the target of the
running statement.

**Fix.** The trigger reads its call stack, and fails unless the client's statement fired it.

**Cost.** One `GET DIAGNOSTICS` and one pattern match per row that is written by a shared table's name. Unmeasured. From reading: with
a translated `lc_messages`, a write with parameters is refused too if `log_parameter_max_length_on_error` is not 0.

**Test.** `tests/frontends/postgresql_relay/test_read_only_writes.py`
