"""Child processes that serve a peer's HTTP port, so that the peer's core is left for the protocol.

A worker runs queries on its own reader and passes decoded writes to the peer. It relays every other request,
and every request at all while the peer is not ready or has a state that the worker has not yet received.
"""
