# `peer uninstall` at a replaced primary told the operator to delete acknowledged writes

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A deployed SQLite member has two standbys. Its operator stops the primary first, a standby takes over and acknowledges a
write, and the operator stops the standbys. `peer uninstall` at the former primary exited 0 without that write, and printed
"Delete the data directory of each replica except" this one (O24, B1).

**Cause.** In a deployment the command sees one replica's files, and a replica that has stopped does not learn of its successor.
The manual gave no order of stopping.

**Fix.** Unless it has the files of every replica, the command reads the replica configuration from the witnesses. It refuses, and changes
nothing, if their epoch is higher than the replica's `primary_epoch`, or if no majority answers. `--discard-log` skips the check. The command
no longer advises deleting other replicas when it keeps the log. The manual says to stop the primary last.

**Cost.** Such a member needs its witnesses to uninstall, or else `--discard-log`, which also skips the checks for undecided votes.
The refusal without witnesses takes 10 s.

**Not changed.** `peer resynchronize` has no such check, because the manual's recovery after a loss of all in-sync disks runs it on a copy of
another replica's directory. In the tester's one run at a former primary, the other replica overwrote the result, and no write was lost.

**Tests.** `tests/replication/test_uninstall.py`.
