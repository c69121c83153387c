# A resynchronization replaces a row that moved between groups (open)

**Found by** an independent tester (a model), recovery and protocol.

**Symptom.** After a member's backup, an update moves a row from the view of one group to that of another. With
`policy.delete = "remove"`, the resynchronization deletes and inserts the row. Its private columns and the private rows that cascade
from it are gone, and the peer becomes ready.

**Cause.** Groups are copied one at a time. `describe_lost_row` checks only the views that show the row before the deletion, not
those whose source has its key.

**Designs, none implemented.** Fencing when a pass inserts a key that another pass has deleted detects the loss only after it is
committed. It also needs the base row of each shared key, or else equal keys of different tables fence the peer. A check before the
deletion needs the insertions of all groups first, which changes the rounds and their test for convergence.

**Workaround.** Repeat the update in the restored database before the resynchronization.

**Test.** An expected failure in `tests/protocol/test_copy_key_updates.py`.
