# One damaged archive stopped a restore

**Found by.** An independent tester (a model), recovery, by reading.

**Symptom.** A PostgreSQL backup was not replayed after an archived segment of the mirror was truncated or deleted, although the
peer's archive had it.

**Cause.** The replay chose one copy, by its oldest segment alone.

**Fix.** It reads the union of both copies, and takes each segment from the first that has it intact.

**Cost.** None.

**Test.** `test_backup_is_replayed_from_two_damaged_archives`
