"""Child processes that run the trials of a PostgreSQL member, and so leave the peer's core to the protocol.

A trial changes nothing, and the peer keeps its own adapter. So the peer runs every job itself while it has no
worker, and repeats the jobs of a lost one (journal/trial-worker.md).
"""
