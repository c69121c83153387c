# After an upgrade, a peer with a prepared transaction could not start

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** All nodes of 683fc72 stopped while a transaction with managed and unmanaged rows was prepared. The new release
exited with "the managed tables cannot change", the old one could not join the upgraded nodes, and the cascade stayed
half-applied.

**Cause.** The first start replaces the triggers, which needs the locks of all managed tables. The prepared transaction holds
one, and only a running peer can learn its decision.

**Fix.** If the old triggers guard exactly the managed tables, the peer starts with them, takes no writes, and resolves its
prepared transactions. It then restarts itself and replaces them.

A second independent tester (a model), failovers, stopped a peer in the same way with a table that was created while it ran, and that
its next start had to manage. Such a table now stays unmanaged until that restart.

**Cost.** One more restart in that case, and no writes before it. Not measured.

**Test.** `test_restart_resolves_a_prepared_transaction_as_the_witnesses_decide`, with an outdated trigger
