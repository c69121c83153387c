# A slow name server isolated a peer

**Symptom.** While the first name server was silent, a restarted peer never connected.

**Cause.** The connect timeout of 1 s included the lookup, and was shared by all addresses of a name.

**Fix.** The lookup has no timeout of the peer's, and a thread pool of its own. Each address then gets 1 s.

**Test.** `tests/runtime/test_sockets.py`
