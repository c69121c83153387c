# An amended key update in a cycle is rejected

**Found by.** An independent tester (a model), views and rules.

**Symptom.** In a triangle with one wide and two narrow views, a write that changes a key, another column and an amended
column gets `non_convergent`. Nothing is lost. The same write commits without the key change.

**Cause.** A key update travels as a deletion, an insertion and a marker. A member with a narrow view forwards the inserted
row with the old values of the columns that it has not received yet. `RoundRunner._is_partial` tolerates such values only in
an update, because it compares them with the row's own before-image, which an insertion lacks.

**Fix.** `SharedRow.moved_from` gives such an insertion the before-image of its old key. That fixed the reported layout. A comparison of
108 writes on 18 triangles, each with and without the key change, then showed two more causes, one of which needs no amendment.

- A group is told each change once, so a second value for the new key came without its deletion and marker, and was inserted as a
  new row. The three parts now travel together, and a hint withholds them together, under the shape of the equivalent update.
- An amender that had sent part of a row too early never withdrew it, because its step has no result before its round. It now asks
  for a hint if the same group knows a change of more columns.

Every write of that comparison that commits without the key change now commits with it.

**Cost.** None outside cycles with contradicting deltas.

**Test.** `tests/protocol/test_amended_key_updates.py`
