# A SQLite restore drops direct DDL that a reconfiguration accepted

**Found by.** A developer (a model), archives, from reading.

**Symptom.** Another connection creates a trigger or a unique index while the peer runs, and a migration makes the peer accept it.
An older backup is restored before the next start. The peer starts without that object, although its mirror's snapshot has it.

**Cause.** Only a start records the definitions in the timeline history, so the replay sees no difference.

**Fix.** Open; none was tried. The peer could record the definitions whenever it reopens the database, or refuse the
reconfiguration until a restart. The first changes the history within a timeline, which running standbys and mirrors must follow.

**Test.** `test_restore_keeps_a_direct_change_that_a_reconfiguration_accepted` (expected failure)
