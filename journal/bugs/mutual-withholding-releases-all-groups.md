# Ending a mutual wait released all of a peer's groups

**Found by.** A developer (a model), while fixing the release order.

**Symptom.** Peers b and d each withheld a change from the other. The coordinator released b, which also sent a third member a
value that the change of d then hid.

**Cause.** `Proceed` released all groups of a peer, although only those that lead to another waiting peer can end the wait.

**Fix.** If the chosen peer may still get another's change, its first `Proceed` names the receivers that groups connect to another
waiting peer. It keeps its other changes until it is chosen again. Its votes count such messages, so that the coordinator recognizes
the answer. Attempts with hints keep the full release, because their order depends on which peers earlier attempts released.

**Open.** The receivers on the cycle can still see a value that a later input hides. Each peer's change is safe only after the
other's has arrived, so one must be sent first or the valid write must be refused. The coordinator knows no views, so it also
counts a cycle through groups of unrelated tables.

**After a refusal (efb88401).** A member that refuses the hiding change does not forward it, and the waiting peer was released before the attempt aborted. Aborting
at once would reject valid writes, since a withheld change can end the refusal. So if groups lead from a refusing peer to an awaited one, a `Proceed` names only the receivers
that lead to a refusing peer. If there are none, the refusal is final, or in a batch its step runs alone. `provisional_inputs.pml` has the mutant `RELEASE_AFTER_REFUSAL`.
That rejects a write whose refusal only an answer of the other receivers would end, or a path that the coordinator does not know. No existing test or simulated seed (0 to 59) had one.
One test required the old release for the last step of a batch, and now expects the opposite if that step is itself withheld.

**Cost.** Up to two more round trips and trials per peer on such a cycle (unmeasured). `Proceed` and `Vote` each have a new field.

**Test.** `tests/protocol/test_late_inputs.py`: `test_peers_that_await_each_other`. The open case is the expected failure
`test_peer_that_withholds_the_flag_does_not_get_the_secret`.
