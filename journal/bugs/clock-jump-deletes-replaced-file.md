# A forward clock jump deleted `.replaced` files early

**Found by.** An independent tester (a model), core, from reading. The backward jump: an independent reviewer (a model),
changed tests.

**Symptom.** After the system clock advanced by over `log_retention_seconds`, the next sweep deleted `.replaced` files and
`replaced-rows.jsonl`. They can be the only copy of direct writes and private values. A backward jump delayed their deletion.

**Cause.** The sweep compared each file's ctime with the current system time.

**Fix.** A running node ages each file by the monotonic clock once it has seen it. A jump while the node is stopped counts as
downtime, from which it cannot be distinguished.

**Failed attempts.** Using the system time from exactly one retention ago would have deleted at once a file that was created
after a backward jump. Using the smallest recent offset between the clocks kept older files too long.

**Cost.** One more listing of those files at a start.

**Test.** `tests/operations/test_copy_retention.py`
