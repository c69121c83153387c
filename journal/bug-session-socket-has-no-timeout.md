# A SQL session waited forever for a silent server

**Found by** reading the code, after an independent tester (a model) noted that sessions lack `tcp_user_timeout`.

**Symptom.** If the server's machine vanished without a reset, a session that awaited a reply never ended.

**Cause.** A session opens its own socket, which had neither the keepalives nor the user timeout of the peer's libpq connections.

**Fix.** It copies those options from the writer's socket. The user timeout also ends a connection whose receiver does not read, as
a backend that waits for a lock during `COPY`. So it is off from 32 KiB of a request until the reply.

**Cost.** A keepalive every 2 s on an idle session. A server that vanishes during a larger upload is still noticed only at the
kernel's retransmission limit. The server's side keeps keepalives alone ([reason](bug-silent-database-connections.md)).

**Test.** `tests/postgresql/test_session_sockets.py`, where a socket filter drops the server's packets.
