# A witness that lost its disk accepted a vote that it had voided

**Found by** the simulator, and by Spin in `model/fencing.pml`.

**Symptom.** A peer voted, lost its log and its mirror, and registered with two of three witnesses. One of those then lost its disk.
The attempt committed at the other members, and the peer was fenced.

**Cause.** A witness's recovery copied the others' ballots, but not the intervals of revisions that they had promised never to accept.

**Fix.** The recovery copies each interval that no copied commit record names. It has copied every chosen record by then, so no
chosen record is in such an interval, and promising to refuse the others is safe.

**Cost.** A recovery reply carries one interval for each start of each peer.

**Open.** The third witness may accept the record before the disk is lost. The recovering witness then finds the interval at one
member and the record at the other. It finds the same if it had itself accepted the record, which is then chosen, while the peer
had reached only one witness. It must therefore keep the record. The third witness's evidence fences the peer in either case, before
any client is told `committed`.

| Considered for that schedule | Result |
|---|---|
| Prefer the interval | Unsafe: it hides a chosen record, so members can decide differently. |
| Answer nothing until the peer registers again | A chosen attempt would keep its locks for as long as that peer is down. |
| A second registration round, whose intervals outrank records | Built, see below. It works for three witnesses, if the request names the approvers' incarnations. With five, an approver can recover from three members that have not seen the second round, and help to choose the record. A second lost disk, which five tolerate, then copies the interval and hides that record. That is worse than the fence. |

**The second round** took 50 lines. The peer repeats `Register` with its approvers' incarnations. An approver that has seen no restart
of a majority of them marks the interval as final, and a recovery drops any record in a final interval. The peer starts after a majority of such marks.

| Check | Result |
|---|---|
| The open schedule | The attempt aborts, its retry commits, and the peer is not fenced. |
| Spin, `voiding.pml` with the round, 3 witnesses, ballots 0 to 2, 2 lost disks in sequence | No error in 232,496 states |
| The same with 5 witnesses and ballots 0 to 1 | Counterexample: the attempt both commits and aborts. The code therefore skipped the round for five. |
| Simulator | 100 seeds, 40 seeds with standbys and 266 random schedules after a lost vote passed. |
| A peer that reaches no witness, and that its neighbor vouches for | The lost vote commits while the peer is `ready`, as without the round. No witness loses a disk. |

The last row is a second open schedule. The peer is fenced once it reaches the witnesses, and the write is `pending` until it has resynchronized.
A neighbor reports only the undecided attempts that the starting peer coordinated. Waiting for its other undecided attempts would block
an intact peer while the witnesses are down; that was not built.

The round was not merged. It leaves the same outcome with five witnesses and after a start without witnesses. It adds a round trip and a
witness sync to every restart and failover, and changes the messages and the witnesses' log. It was not run on real processes.
The work did find [a worse effect of the same schedule](voided-attempt-commits.md), which is fixed.

**Tests.** `test_witness_that_lost_its_disk_still_voids_a_lost_vote` in `tests/protocol/test_disk_loss.py`, and the mutant
`SKIP_RANGE_COPY`. The open schedules are in `tests/protocol/test_known_availability.py`.
