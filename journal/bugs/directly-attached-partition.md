# A restore lacked a directly attached partition

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A loaded table was attached directly to a private managed table, and an acknowledged write stored its total.
After the restore of an earlier backup, the peer was ready with that total but without the partition's rows. Likewise, the rows
of a detached or dropped partition returned.

**Cause.** Only a migration, or a change of the set of managed tables, logged the rows that become managed. The schema monitor
accepted any partition of a private table.

**Fix.** The database stores which partitions the log accounts for. While they differ from the catalog, trials wait, and the peer
logs one commit with the removals, the additions and the added rows. It also does so at a start and before a migration. A replay
finds partitions by their bounds, because a dump changes oids and applications reuse names. Within one database, the `xmin` of
`pg_inherits` reveals a partition that was detached, edited and attached again.

**Options not taken.** An image of the whole table makes a daily partition cost the table's size. The peer lock would deadlock with
the waiting trials, which keep their locks, so the commit is instead discarded if another one was queued while its rows were read.

**Cost.** All writes wait while new partitions are read, and get `partitions_changed` after 5 s. Above 2 GiB of compressed rows they
stop until the partitions are detached. If the peer's role does not own the table, a replay stops and names the statement to run.

**Test.** `tests/operations/test_restored_partitions.py`
