"""Child processes that serve a peer's client ports, so that the peer's core is left for the protocol.

A worker runs HTTP queries on its own reader and passes decoded writes to the peer. It relays every other HTTP
request, and all of them while the peer is not ready or has a state that the worker has not yet received.

On PostgreSQL it also owns the sessions of the SQL port, and asks the peer only for locks and commits.
"""
