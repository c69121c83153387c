# A restore rewound a `CYCLE` sequence that never wrapped

**Found by** an independent tester (a model), SQL.

**Symptom.** One UPDATE drew 600 of 999 values. After a restore, the sequence repeated them.

**Cause.** A step of over half a cycle counted as backward.

**Fix.** A logged value is ignored only if it precedes the last one by less than half a cycle, without a wraparound. Every write logs the
current values of cyclic sequences, so that a long transaction's old value does not end the replay as a wraparound.

**Cost.** One more query for each batch of writes at a member with a `CYCLE` sequence.

**Open.** A step of over half a cycle that also wraps is ignored. The server counts no cycles, so it looks like an older value.

**Test.** `tests/postgresql/test_sequence_recovery.py::test_replay_follows_a_cyclic_sequence_through_most_of_its_range`
