# A resynchronization repeated a deletion from before an earlier copy

**Found by** a developer (a model), while fixing the [repeated key update](second-resynchronization-repeats-key-update.md).
An independent tester (a model), operator's tools, found that a key update from before the join gave a new row another's private data.

**Symptom.** Key 1 was deleted, and the peer resynchronized. A new row got key 1, and after a new backup its key became 7. A second
resynchronization left that row without its private data. So did a first one, if the deletion preceded the peer's join.

**Cause.** A commit counted as later than the backup if the database had no entry for it. The first history omitted the deletion, because
its key was unused, and a join stores no entries.

**Fix.** A resynchronization and a join each store a baseline for the group: a timestamp up to which the copy included all commits.
That is the highest timestamp of the source's entries, or the start of the join's switch. Neither exceeds the timestamp of a commit
of all members, so every later entry is above it at each member, whatever its clock. Another member may have higher timestamps for
the last commits before a resynchronization, so a history also names the last 256 commits of each table.

**Alternative.** Naming every omitted commit would add a day's deletions to one message.

**Limit.** A commit that overlaps the join's switch can have an entry above the baseline. That has not been reproduced.

**Cost.** One stored result per join, and up to 257 more per table in a resynchronization. Speed was not measured.

**Tests.** `test_second_resynchronization_repeats_no_deletion_of_the_first` and
`test_resynchronization_repeats_no_deletion_that_preceded_the_peers_join`, and the same for a key update, in `tests/protocol/test_copy_key_updates.py`
