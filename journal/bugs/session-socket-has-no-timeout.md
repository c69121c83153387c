# A SQL session waited forever for a silent server

**Found by** reading the code, after an independent tester (a model) noted that sessions lack `tcp_user_timeout`.

**Symptom.** If the server's machine vanished without a reset, a session that awaited a reply never ended.

**Cause.** A session opens its own socket, which had neither the keepalives nor the user timeout of the peer's libpq connections.

**Fix.** It copies those options from the writer's socket. The user timeout also ends a connection whose receiver does not read, as
a backend that waits for a lock during `COPY`. So it is off from 32 KiB of a request until the reply.

**Cost.** A keepalive every 2 s on an idle session. A server that vanishes during a larger upload is still noticed only at the
kernel's retransmission limit.

**The server's side** had only keepalives, which Linux omits while a reply is unacknowledged. The backend of a vanished peer thus kept its
row locks until that limit. Each write now sets `tcp_user_timeout` to 60 s for its transaction, in the same round trip. That also ends
a writing transaction whose client stops reading a long result, so transactions that only read get none.

**Test.** `tests/backends/postgresql/test_session_sockets.py`, where a socket filter drops the server's packets.
`tests/frontends/postgresql_relay/test_tcp_timeout.py` reads the option of the backend's socket.
