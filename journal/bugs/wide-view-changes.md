# An update under a wide join never finished

**Found by** an independent tester (a model), commits.

**Symptom.** An update of 1,500 small rows, to each of which the view joins a 100 kB text, ended as `overloaded` at its timeout.
The transport dropped the message as too large in every attempt.

**Cause.** A view's changes were measured only if there were more of them than operations.

**Fix.** They are always measured, one at a time and only up to the limit. Beyond it, the write runs as a large transaction.

**Cost.** One more encoding of each change at the origin.

**Test.** `tests/engine/test_wide_view_changes.py`
