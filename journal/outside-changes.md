# Changes that bypass the guards

## Problem

An administrator can disable SQLite triggers, write under `session_replication_role = replica` where the peer owns no table,
or drop a partition and restart the peer. The copies then differed, and the group kept committing until somebody ran
`dejima verify`. Even then no command repaired the member.

## Options

| Option | Verdict |
|---|---|
| Refuse a role that does not own its tables | Rejected. It is a usual set-up, and closes only one of the three ways. |
| Keep a digest of each shared table, and compare it with a local scan | Not built. It shows which member is wrong, but hashes each changed row once per view on the write path. |
| Compare the server's row counters with the peer's | Not built. They include rolled-back trials, and arrive late. |
| Suspend all groups at each start until the copies are compared | Rejected. Every restart would need a scan and all members. |
| **Chosen:** run the existing verification after each sign of such a change, and periodically | The write path is unchanged. The group keeps committing until that comparison ends. |

A difference puts the group into the suspended stage of reconfiguration, which is logged and ends only with a switch on equal
checksums. A false alarm therefore heals itself. The peer does not fence itself or take rows, because with two members it
cannot tell which copy is wrong.

The first version took the peer's own truncation of the SQLite log for another connection's commit, since both change
`data_version`. With a retention of 20 s, it counted 7 such commits in 18 s.

## Old unmanaged tables

A restore from the mirror brought back old rows of exempt tables with only a warning. Those tables are read directly, so the peer
cannot refuse the reads. Renaming them in the snapshot, before it is installed, makes every reader fail, and survives a crash.
