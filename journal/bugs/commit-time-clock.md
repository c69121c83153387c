# A clock jump shifted commit times for good

**Found by.** An independent tester (a model), core.

**Symptom.** After two brief jumps of one member's clock by an hour, every later shared write had a `commit_time` two
hours ahead. Even without jumps, local and shared writes were out of order.

**Cause.** A shared write showed its logical timestamp, which follows the fastest clock and never goes back. A local
write showed the wall clock.

**Fix.** Each commit records how many seconds its coordinator's logical clock is ahead of its wall clock, if that is
at least 5, and the feed subtracts them. A local commit takes a logical timestamp between those of its shared
neighbors. Lowering the logical clock was rejected, because the commit order depends on it.

**Cost.** `Header` and the logged `Commit` each have a new field. A local write's time can be up to 5 s early while a
shared write is undecided. After a jump, times of different coordinators can be out of order by a second plus their
clocks' difference.

**Test.** `tests/protocol/test_commit_times.py`
