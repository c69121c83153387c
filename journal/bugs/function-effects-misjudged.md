# The relay missed three effects of functions

**Found by.** A developer (a model), while looking for other instances of misjudged statements. The third was a lead of an
independent tester (a model), applications on the SQL port.

**Symptom.** (1) Until the peer's next check of the catalog, a replaced function lost its new notification. (2) A `STABLE`
function's `set_config` was rolled back by a successful commit. (3) A rerun after a conflict took a function's session
advisory lock twice.

**Cause.** (1) A statement with known words was not checked against the catalog. (2) Only volatile functions counted as
having effects. (3) Only the statement's own text could forbid a rerun.

**Fix.** (1) Each statement that names a volatile function of the member first compares the version of the code. (2) A
function with `set_config` counts as volatile. (3) Such locks in functions and triggers also forbid the rerun, so the client
gets 40001.

**Cost.** One more round trip for a statement that calls a volatile function of the member.

**Test.** `tests/frontends/postgresql_relay/test_statement_effects.py`
