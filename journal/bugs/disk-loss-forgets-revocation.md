# A node that lacked an earlier publication accepted a revoked key

**Found by** an independent tester (a model), operator's tools, as a lead.

**Symptom.** One publication raised a generation, and a later one had the old value. A node that had lost its disk, or had been down
for both, accepted the revoked key from then on. Without the later publication, it refused the key once it had reached another node.

**Cause.** Nodes kept the highest generations, but passed on only the latest publication.

**Fix.** They also keep and announce each earlier signed publication that has a higher generation.

**Alternative.** Announcing unsigned generations would let one stolen key revoke every node.

**Remaining.** A node with an empty disk has only its own file until it reaches another node. Refusing connections until then would
keep it from learning the publication, and a new alliance from starting.

**Cost.** While the latest publication lacks a raised generation, each announcement carries the earlier one.

**Test.** `tests/operations/test_publication_recovery.py::test_revocation_reaches_a_node_that_lacks_its_publication`

**Review.** An independent reviewer (a model) checked the argument, and agrees: an isolated empty node cannot tell that a publication
exists.
