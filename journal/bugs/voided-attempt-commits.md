# A voided attempt aborted at one member and committed at another

**Found by** a developer (a model), by reading `Consensus.handle_voided` during an attempt at
[the commit of a lost vote](witness-forgets-voided-vote.md). It was reproduced in the simulator, not on real processes.

**Symptom.** b votes for a write of a, loses its log and mirror, and registers with w1 and w2. w3 accepts the commit record.
w1 and w2 answer `Voided`, so a aborts. w1 then loses its disk and copies the record from w3. c, which has not heard from a,
seals the attempt and commits it with w1 and w3. The client got `unavailable`, and the intact members a and c differed.
Five witnesses behaved alike, also with one lost disk.

**Cause.** A majority of `Voided` replies counted as a decision, but no witness stored it as one. A recovery that finds the record
must drop the refusal.

**Fix.** Such a majority only makes the proposer move to the next odd ballot, and take its phase-1 quorum from witnesses without the record.
Paxos allows any majority there. The abort is then an accepted value, which every recovery copies. A witness that reports the record
no longer counts as refusing.

**Cost.** Two more round trips, each with a sync at the witnesses, for a voided attempt. It stays `pending` if the majority fails
meanwhile. Attempts without a `Voided` reply run as before. No message or format changed.

**Why nothing found it.** `fencing.pml` reduces consensus to its result, and `commit.pml` has no lost votes. The new `voiding.pml` has both.
Its mutant `ABORT_WITHOUT_BALLOT` is the old rule. Simulator seeds 0 to 299 pass with the fix, but send only two `Voided` replies in all.
So 187 other random schedules began with a lost vote, and added partitions, restarts and lost disks of one witness.
25 of them failed before the fix, and none with it.

**Tests.** `tests/protocol/test_voided_votes.py`.
