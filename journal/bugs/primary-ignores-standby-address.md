# A primary ignored the reloaded address of a standby

**Found by** an independent tester (a model), standbys, by reading. A developer (a model) reproduced it on real processes.

**Symptom.** The reload succeeded, but the standby at the new address was not in sync after 60 s.

**Cause.** The primary created its log and keep-alive clients once, at its promotion.

**Fix.** Both look up the address whenever they connect. They ignore one that another standby has had under this primary:
requests name no replica, so one disk could count as two copies. To exchange two standbys' addresses, restart all replicas.

**Cost.** One lookup for each connection.

**Test.** `tests/replication/test_standby_addresses.py`
