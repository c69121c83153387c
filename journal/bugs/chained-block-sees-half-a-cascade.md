# A chained read-only block saw half a cascade

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** After `BEGIN; COMMIT AND CHAIN; SET TRANSACTION READ ONLY`, two queries read a total of 210 for 200.

**Cause.** The port begins the chained block with an explicit isolation level, and took that for the client's choice of `READ
COMMITTED`.

**Fix.** The level counts as named only if it did in the previous block.

**Cost.** That of any other read-only block.

**Test.** `test_chained_block_that_becomes_read_only_sees_none_of_a_later_cascade`
