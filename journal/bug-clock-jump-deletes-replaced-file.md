# A forward clock jump deleted `.replaced` files early

**Found by.** An independent tester (a model), core, from reading.

**Symptom.** After the system clock advanced by over `log_retention_seconds`, the next sweep deleted `.replaced` files and
`replaced-rows.jsonl`. They can be the only copy of direct writes and private values.

**Cause.** The sweep compared each file's ctime with the current system time.

**Fix.** A running node uses the smallest offset between the system clock and the monotonic clock that it has seen within the
retention. A jump while the node is stopped counts as downtime, from which it cannot be distinguished.

**Failed attempts.** Using the reading from exactly one retention ago would have deleted at once a file that was created
after a backward jump.

**Cost.** One pair of clock readings in memory for each sweep of the retention. As before, a backward jump delays the
deletion of older files.

**Test.** `tests/operations/test_copy_retention.py`
