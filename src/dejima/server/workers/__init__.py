"""Child processes that leave the peer's main process to the work that only it can do.

A worker that serves the client ports runs HTTP queries on its own reader and passes decoded writes to the
peer. It relays every other HTTP request, and all of them while the peer is not ready or has a state that the
worker has not yet received. On PostgreSQL it also owns the sessions of the SQL port.

A worker that runs trials changes nothing, and the peer keeps its own adapter. So the peer runs every job
itself while it has no such worker, and repeats the jobs of a lost one (journal/trial-worker.md). It may also
evaluate attempts, on its own connections to other nodes (journal/worker-pool.md).
"""
