# A view that read 'now' followed the clock

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A PostgreSQL view with `pickup_at > 'now'` was accepted, and the copies drifted apart. So did a view that converts a
text column which holds `'now'`, on both databases.

**Cause.** Only literal arguments of SQLite's functions were tested.

**Fix.** The server decides whether such a literal is a time: the view must be invalid with another word and valid with a date. A
write that stores such a word in a column that reaches a conversion is rejected.

**Options not taken.** Refusing every conversion of text would break the documented cast of a text column to a timestamp.

**Cost.** Tables with such a column take no column-copy shortcut. On SQLite, a word that an expression assembles or extracts from
a longer text is not found.

**Follow-up.** An independent tester (a model, rules) found that JSON columns were not checked, and that free text with the word
was rejected. The check now takes a whole value or a whole JSON string.

**Test.** `tests/engine/test_equal_copies.py::test_view_with_a_clock_literal_is_refused` and the next test
