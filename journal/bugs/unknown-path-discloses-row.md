# A path through an unknown group disclosed a hidden row

**Found by.** An independent tester (a model), access.

**Symptom.** Two members added a group that a third did not need to install. The third then sent a value whose hiding
flag was on its way through that group.

**Cause.** A peer waited only for neighbors that its own alliance.toml connects to the coordinator. A large alliance
also keeps only nearby groups in memory.

**Fix.** The peer defers the row for every neighbor that could hide it. The coordinator ends deferrals before it
reacts to any other vote, so they act as delayed deltas. Treating them as ordinary withholding was rejected: two peers
would await each other, and the wrong one could be released first.

**Cost.** One round trip to the coordinator and one more trial per such hop, also without a cycle. `Vote` and
`Proceed` each have a new field.

**Test.** `tests/protocol/test_late_inputs.py`, `tests/engine/test_completing_inputs.py`
