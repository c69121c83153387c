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
| A second registration round, whose intervals outrank records | Not built. By inspection it works for three witnesses, if the request names the approvers' incarnations. With five, an approver can recover from three members that have not seen the second round, and help to choose the record. A second lost disk, which five tolerate, then copies the interval and hides that record. That is worse than the fence. |

**Tests.** `test_witness_that_lost_its_disk_still_voids_a_lost_vote` in `tests/protocol/test_disk_loss.py`, and the mutant
`SKIP_RANGE_COPY`. The open schedule is in `tests/protocol/test_known_availability.py`.
