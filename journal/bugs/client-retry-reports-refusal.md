# The Python client reported a committed write as not applied

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** The documented retry of a pending write raised a `RefusedError` while the peer was down. `get_outcome` raised one at
a standby.

**Cause.** A call assumed that its key was new, and the lookup retried only two of the refusals that precede it.

**Fix.** One list has those refusals. With a key from the caller they become `PendingError`, and `get_outcome` retries them.

**Cost.** The first use of a caller's key also gets `PendingError` for an unreachable peer or a refused token.

**Test.** `tests/frontends/test_client_retries.py`
