# A publication that arrived late undid an eviction and a new address

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A witness that restarted with an empty disk accepted two evicted members again. A peer that lost its disk dialed
a moved witness's old address, although its own file had the new one.

**Cause.** Only the data directory recorded that the node's file was newer than the publication. A node that was down during
the publication had no such record either.

**Fix.** Witnesses and peers report the entries that they have edited since the publication. A node keeps its own entry if
another reports the same one. It drops a peer that its file lacks once most of that peer's witnesses report its eviction,
because that peer can then commit nothing.

**Failed attempts.** Counting the receiving witness itself toward the majority was rejected: one wrong edit at one witness
would then evict a member that the others know only from a publication.

The first version applied another node's report to every node, and repeated it as that node's own. An independent tester (a
model), recovery and protocol, showed that one member's brief reload of its old file then reverted a published address for
good. Now only a node that started after the publication was signed follows a report, and only while the reporter keeps it.

**Cost.** An announcement has the edited entries. A node follows the publication until those reports arrive, which is with
its first connections to the other nodes.

**Test.** `tests/operations/test_publication_recovery.py`
