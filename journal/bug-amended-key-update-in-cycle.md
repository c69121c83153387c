# An amended key update in a cycle is rejected

**Found by.** An independent tester (a model), views and rules.

**Symptom.** In a triangle with one wide and two narrow views, a write that changes a key, another column and an amended
column gets `non_convergent`. Nothing is lost. The same write commits without the key change.

**Cause.** A key update travels as a deletion, an insertion and a marker. A member with a narrow view forwards the inserted
row with the old values of the columns that it has not received yet. `RoundRunner._is_partial` tolerates such values only in
an update, because it compares them with the row's own before-image, which an insertion lacks.

**Fix.** Open. Rounds would have to follow a row across its key update. Not attempted yet.

**Test.** `tests/protocol/test_amended_key_updates.py`, an expected failure.
