# The check for a former primary depended on its address

**Found by.** An independent tester (a model), failover.

**Symptom.** A peer moved to a former primary behind one of two proxies. So did a standby whose URL spelled the current server's host
differently. An acknowledged unmanaged row was missing without an error.

**Cause.** The comparison of timelines was skipped at the last address, and for a URL without that address.

**Fix.** If the URL has several hosts or ports, every address is compared.

**Cost.** With such a URL, a physical backup from before a failover needs one start with only its host in the URL. A peer whose proxies
all lead to the former primary waits. There are no further queries.

**Open.** A former primary at the peer's only host is accepted. Its data directory is a physical backup from before the failover: it has
the same system identifier, timeline, rows and address as one that the operator has restored there, and the peer's files are the same too.
No check can refuse one and accept the other, and the documented restore has no further step.

**Tests.** `test_start_skips_a_former_primary_*` in `tests/backends/postgresql/test_former_primary.py`. The one for the only address is expected to fail.
