# Stalls that have a test but no fix

Found by reading the manual and the journal. None loses data or gives a wrong answer. No fix of the following was built; these are
the results of reading the code. Their expected failures count calls, use virtual time or wait for a lock that is never granted,
so a loaded machine does not change them. The test of a slow SQLite statement measures time, and is not strict.

| Stall | Why a small change does not remove it |
|---|---|
| A silent participant of a large transaction gets 50 s per million rows | The allowance covers pauses in which a healthy peer cannot answer, which grow with the rows. Without it, such a transaction could abort in every attempt. |
| A peer answers nothing while it recompiles its shares | A yield between shares would let scans, the verification monitor and the copier of direct changes use the closed SQLite adapter. Each would first need a way to wait. |
| A slow statement of a SQLite session delays other writes for up to 5 s | SQLite has one writer, and the statement must see its transaction's uncommitted rows. |
| A SQLite session that alternates with other writes does quadratic work | Each other write needs a rollback of the session's rows. Keeping them would block that write until the client commits. |
| DDL on the SQL port reserves all tables | It is logged as a migration at one position, and the peer reopens its rules for the whole schema. |
| Two writes that cannot converge outlast the default timeout | Each attempt repeats the bounded search ([hints.md](../hints.md)). A smaller bound would reject more valid writes. |
| A saturated machine lowers the admission limit to 8, each key of a contended batch becomes hot, and a batch has at least 32 steps | These are tuning choices ([congestion.md](../congestion.md)). A change needs measurements under overload. |
| The feed omits the largest tables of a very large commit | A batch is one stored value, and an event is one line that clients hold in memory. Both formats would have to change. |
| The limit on a PostgreSQL result row counts other threads' memory | libpq reveals neither a message's length nor its buffer's size. An exact limit needs a reader for the protocol that replaces libpq. |
| A prepared transaction keeps its row locks while its peer is down | Only a replica of that peer knows the decision and may use its database. A standby resolves it at the takeover. |

The tests are `tests/{api,database,protocol}/test_known_stalls.py`, `tests/frontends/postgresql_relay/test_known_ddl_stalls.py`,
`tests/engine/test_known_storage.py`, `tests/backends/postgresql/test_known_limits.py` and `tests/operations/test_known_outages.py`.

**Review.** An independent reviewer (a model) checked the arguments, and agrees that the silent participant, both SQLite session
stalls, DDL, the feed's omissions and the prepared transaction are within the promises.
