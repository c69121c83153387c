# A SQLite restore drops direct DDL that a reconfiguration accepted

**Found by.** A developer (a model), archives, from reading.

**Symptom.** Another connection creates a trigger or a unique index while the peer runs, and a migration makes the peer accept it.
An older backup is restored before the next start. The peer starts without that object, although its mirror's snapshot has it.

**Cause.** Only a start records the definitions in the timeline history, so the replay sees no difference.

**Fix.** The running peer logs changed definitions after each installation of its rules, and in its check of each second. The
database stores their version first, apart from the timelines, so that a later offline change is not taken for a missing one.

The log now has a change before the mirror's snapshot does. Such a snapshot replaces only a lost or corrupt database, with a
`schema_warning`. With a restored backup, the peer stops and names the change.

**Options not taken.** Refusing the reconfiguration would end a procedure that works today. Logging only after the
snapshot is stored would leave the bug for a peer that stops first.

**Cost.** One database commit, one sync and one log header per change of the definitions, migrations included; unmeasured.
A standby that has not yet received an accepted trigger or constraint gets a new file before it applies later commits.

**Test.** The last two tests of `tests/operations/test_restored_definitions.py`
