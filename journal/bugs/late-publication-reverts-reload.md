# A late publication reverted a reloaded address

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A peer missed a publication while it waited for its mirror, and then reloaded a witness's new address. The
publication restored the old one.

**Cause.** A publication counted as late only if it was signed before the process started.

**Fix.** It is also late if it was signed before the last reload that changed a node's entry.

**Cost.** None.

**Test.** `test_publication_does_not_replace_an_address_that_was_reloaded_after_its_signing`
