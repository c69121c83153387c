# A restore undid renamed enum labels, the trigger of a partition and a replaced column

**Found by.** Independent tester (a model), operator's tools

**Symptom.** After DDL at a stopped PostgreSQL peer, the restore of an earlier dump became `ready` with the label from before
`RENAME VALUE`, without the trigger of a new partition, or with the erased values of a last column that was dropped and added again.

**Cause.** The log had no enum labels, the image of a partition had no triggers, and a column is identified by its name and type.

**Fix.** A log header has the labels of the enums in managed tables. A replay stops if the database still has labels that a header has
replaced. The image of a new partition has its enabled triggers, and the replay creates them.

**Cost.** One catalog query per opening of the database, and larger headers (unmeasured). The image of a partition, which 683fc72 does not
have, gains one kind of definition.

**Tests.** `tests/operations/test_restored_offline_ddl.py`, and `test_restore_creates_the_trigger_of_a_new_partition` in
`tests/operations/test_restored_partitions.py`

The replaced column has [its own fix](restore-undoes-replaced-column.md).

**Open.** A renamed label goes unnoticed if the same DDL adds the old name again in its old order.
