# A publication listed an evicted member again

**Found by.** An independent tester (a model), access control.

**Symptom.** A member that had joined by publication could not be evicted. An old publication also undid an eviction at
a node that had been down.

**Cause.** A published node counted as new unless the local file had listed it at the time of the publication. Nodes
that knew it only from the publication had nothing to delete.

**Fix.** A node records every name that its own file has listed, and after a disk loss takes them from the groups in its
log. Peers announce their evictions, and a node drops a merely published peer once all its published partners have.

**Alternatives.** Comparing the file's modification time with the publication would evict members after any unrelated
edit.

**Cost.** A publication has the partners of each peer, and an announcement has the evicted names. A node that hears from
no partner keeps the member until a publication omits it.

**Test.** `tests/operations/test_revocations.py`
