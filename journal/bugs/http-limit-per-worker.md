# The limit of HTTP connections applied to each worker

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** Two workers served 4,200 connections, although the limit is 4,096.

**Cause.** Only the SQL port's listeners shared their counts.

**Fix.** The HTTP listeners share theirs too.

**Cost.** None.

**Test.** `test_workers_share_the_connection_limit`
