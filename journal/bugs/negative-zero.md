# A negative zero stopped a group

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A float went from 0 to -0. No change was sent, the next comparison found different digests, and the group took no
writes.

**Cause.** Changes used `==`, and digests the encoding. The test found the reverse too: a view that shows the float as text missed
the change.

**Fix.** The canonical form of both zeros is 0. Stored images are compared with their signs, and the cache of expressions skips
zeros.

**Options not taken.** Sending the sign would make a change of two rows that compare equal, which every user of deltas rules out.

**Cost.** Other members receive 0 for -0.

**Test.** `tests/engine/test_equal_copies.py::test_both_zeros_are_one_float_but_two_texts`
