# A peer never left a PostgreSQL server that hung

**Found by.** An independent tester (a model), core.

**Symptom.** The server's processes hung and its replica was promoted. Writes timed out, and the status had no problem.

**Cause.** Connections had only TCP timeouts, and the server's kernel still answered. The monitor took a connection to
any host of the URL as proof that the writer's server worked.

**Fix.** The monitor probes the writer's server. Every 5 s, a waiting round trip probes the URL. It fails if another
server accepts writes while its own times out or has lost its address. A refused login does not count, because a full
server still works. A plain timeout would abort long migrations and lock waits.

**Cost.** One short connection per 5 s of a long statement. The tester's failover takes 31 s, because each new
connection first waits for the hung host.

**Test.** `test_peer_reports_and_leaves_a_hung_server` in `tests/backends/postgresql/test_server_selection.py`
