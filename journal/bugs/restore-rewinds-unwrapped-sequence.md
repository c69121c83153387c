# A restore rewound a `CYCLE` sequence that never wrapped

**Found by** an independent tester (a model), SQL.

**Symptom.** One UPDATE drew 600 of 999 values. After a restore, the sequence repeated them.

**Cause.** A step of over half a cycle counted as backward.

**Fix.** A logged value is ignored only if it precedes the last one by less than half a cycle, without a wraparound. Every write logs the
current values of cyclic sequences, so that a long transaction's old value does not end the replay as a wraparound.

**Cost.** One more query for each batch of writes at a member with a `CYCLE` sequence.

**Open.** A step of over half a cycle that also wraps is ignored, so the sequence continues less than half a cycle too far ahead.
No replay rule can fix that. With 300 values, let a transaction draw from 100 through the wraparound to 90, and let the database lack
its commit and have the sequence at 100. Two histories have that same log and that same database:

| History | Correct next value |
|---|---|
| The backup precedes the transaction | 91 |
| Clients drew 91 to 100 after the transaction was logged, and the backup or the crash precedes its commit | 101 |

The server counts no cycles, and a count in the log is equal in both.

**Failed attempt.** Always setting the logged value passed the expected failure, and generated 91 again in the second history
(`test_replay_keeps_later_draws_of_a_cyclic_sequence`). That repeats the newest values, while the present rule repeats older ones.

**Test.** `tests/backends/postgresql/test_sequence_recovery.py::test_replay_follows_a_cyclic_sequence_through_most_of_its_range`

**Review.** An independent reviewer (a model) checked the argument of the two histories, and agrees.
