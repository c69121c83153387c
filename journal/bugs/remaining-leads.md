# Leads that are refuted or still open

Independent testers (models) listed these, and an independent reviewer (a model) found the two SQLite parameters.

## Refuted

| Lead | Evidence |
|---|---|
| A stage's `COMMIT` finishes after the restarted peer has read its position | From the code: `replay_records` applies the first missing commit alone. It and the stage insert the same position into the primary key of `commits`, so only one commits. |
| A kill within `dejima peer resynchronize` | `tests/operations/test_interrupted_resynchronization.py` kills it at four points, on SQLite. The peer resumes, or is fenced until the command is repeated. No row or key is lost. |
| Group totals after a database returns in an older state | From the code: totals are only in the peer's memory. `_check_connection` raises for any state but the known or the next one, and only a new start recovers. |
| A trial reads a temporary shared view under its owner's policies | The views are `security_invoker` ([fix](role-row-security-and-refusals.md)). |
| A pending view refuses all large writes | An insertion of 4,981 rows that both views share commits, on SQLite (`tests/operations/test_pending_changes.py`). |
| Ten `WITH` items that each name the previous one twice | They exceed the limit of 2,000 table references, which `docs/api.md` states. SQLite itself refuses that statement. |

## Open, with an expected failure

No fix was attempted for these.

| Bug | Cause | Test |
|---|---|---|
| Rows commit without the session's other effects (08007) | The backend commits after the vote. If that fails, only rows can be replayed. | `tests/frontends/postgresql_relay/test_known_session_losses.py` |
| A `TIME` parameter in a derived table duplicates a key. A UUID parameter misses computed text in mixed case. | SQLite compares text, and the parameter does not take the stored spelling. | `tests/frontends/test_known_parameter_values.py` |
| A PostgreSQL query with a malformed parameter is `rejected`, not `invalid` | A data error has the same status as in a write. | The same file |
| Concurrent insertions of one full-text rowid replace each other | Virtual tables take no locks. | `tests/engine/test_known_value_limits.py` |
| The SQLite rule `new.fare * 100 >= 115` misses 1.15 | The product is a float. | The same file |
| A `numeric` column that is shared as `float` rejects 0.30000000000000004 | PostgreSQL's cast keeps 15 digits. | The same file |
| A paused primary's session keeps its locks on unmanaged rows after a takeover | Only locks on managed tables identify a session's backend. | `tests/replication/test_known_unmanaged_locks.py` |
| A SQLite `COPY` of 10,001 rows with 251 columns gets 54000 | Each batch of up to 500 values counts towards the 10,000 statements. | `tests/frontends/test_known_copy_limits.py` |

## Not examined

- A valid write of a split row that gets `non_convergent`. The search is bounded, so `docs/guarantees.md` keeps that caveat.
- Rows of several megabytes make a peer unreachable, and a commit of 800,000 rows once caused `standbys_unavailable`.
- A partition between two replicas may cause needless takeovers.
- A standby may release segments that a long upload of a database file needs.
