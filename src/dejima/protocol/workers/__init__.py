"""Lets further processes of a peer evaluate attempts and vote on them (journal/attempt-workers.md).

The peer's main process is their *sequencer*. It alone grants locks, logs revisions, learns decisions and
applies commits, so it can lose a worker at any time.
"""
