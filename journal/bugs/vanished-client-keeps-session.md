# A vanished client kept its session

**Symptom.** Its backend and advisory locks stayed for an hour, or indefinitely after `LISTEN`.

**Cause.** The client ports sent no TCP keepalives. The server's own reach only the peer.

**Fix.** The listening sockets enable them, and accepted ones inherit that. `TCP_USER_TIMEOUT` stays off, because it would also end a client
that pauses while it reads a large result. So a client that vanishes with data in flight lasts until the kernel stops retransmitting, as on
a default server.

**Test.** `tests/frontends/test_keepalive.py`
