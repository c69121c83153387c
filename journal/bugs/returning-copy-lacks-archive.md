# A returning copy of the log never got the segments that it had missed

**Found by.** A developer (a model), archives, from reading.

**Symptom.** A standby or mirror was down or rebuilt, and caught up. Later, the other copy lost its disk. A backup within the
retention could then not be replayed.

**Cause.** A repair copied only live segments.

**Fix.** Each minute, the peer compares its archive with that of its mirror or of each streaming standby, and copies missing
segments in both directions. A segment keeps the start of its retention, and is stored only if its checksums match.

**Option not taken.** Copying during the catch-up would stop writes for the transfer of up to 36 hours of log.

**Cost.** Three more mirror requests, one connection and one listing per copy and minute, and the transfers; unmeasured.
A disk with under 1 GiB free receives nothing.

**Test.** `tests/operations/test_archive_repair.py`
