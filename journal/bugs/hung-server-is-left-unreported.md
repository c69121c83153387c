# A peer left a hung PostgreSQL server without reporting it

**Found by.** CI, in `test_peer_reports_and_leaves_a_hung_server`.

**Symptom.** The peer moved to the promoted replica, but its log never said that the former server had stopped answering.

**Cause.** Only the monitor reported a silent server. It and the writer both start a probe of 3 s after 5 s of silence. If
the writer's probe ended first, the writer tried its closed connection again. The monitor took that attempt for a reply.

**Fix.** The writer also reports a server that does not answer its reconnection. `database_connection_lost` has a cause.

**Cost.** None expected: only a failed reconnection runs the new code.

**Test.** `test_writer_reports_a_hung_server_before_it_leaves` in `tests/backends/postgresql/test_server_selection.py` runs no monitor,
so it always failed without the fix. The test that found the bug keeps its assertions and timeouts.
