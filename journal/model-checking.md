# Model checking the protocol as built

## Problem

The protocol had been reviewed and simulated, but not checked exhaustively. Its recovery rules are not textbook Paxos:
ballots are shared, acceptors can lose their disks, and a recovering acceptor already answers requests.

## Findings

Each schedule was reproduced on the production state machines before it was fixed. The tests are in
`tests/protocol/test_counterexamples.py`.

| | Found by | Schedule | Effect | Fix |
|---|---|---|---|---|
| 1 | Spin | w1 and w2 promise ballot 1. w1 loses its disk, merges w3 and accepts ballot 0. It merges w2, and the value now counts as a vote together with w3's. | Commit and abort are both chosen, after one lost disk of three. | A merge that brings a higher promise marks the accepted value as no vote. |
| 2 | Spin | A record is on w1, w2 and w3 of five. w1 and w2 lose their disks, and each recovers from the other, w4 and w5. | A chosen commit is aborted. | Recovery needs a majority of recovered members, or all other members. |
| 3 | Review | w1 of five loses its disk and merges w2. w2 loses its disk and recovers from the other three. w1 merges w3 and w4. | w2 and w5 do not know that w1's earlier vote is superseded. | A recovery drops a member whose incarnation has changed. |
| 4 | Review | Replies to `Accept` omit the record. Two arrive after the coordinator has restarted and begun a seal. | The coordinator aborts a chosen commit. | Ignore such a reply until the record is known. |
| 5 | Review | An old log has `Prepared` but not `Applied` for a trimmed commit. The peer takes a local write without witnesses, and restarts. | Its position passes the check, and it aborts the commit. | Register with the same position until a boot is current. |
| 6 | Review | A database is restored from a mirror that lacks the last `Applied` record. The peer votes with its slower clock before it has resolved that commit. | Readers see two commits in both orders. | No votes while attempts are unresolved. Syncing `Applied` before the apply has since removed the cause. |
| 7 | Review | A participant confirms, restarts and runs a duplicate delta. The coordinator ignores peers that have confirmed. | Locks are held while a third participant is down. | Always answer with the decision. |
| 8 | Review | A witness loses its disk while its clock goes back. A delayed `Recover` then announces its earlier, higher incarnation. | Its replies never count again. | A running witness also takes a new incarnation when it hears of a higher one. |

The fix for 2 costs availability. If one of five witnesses is down and two others restart together, attempts that began
earlier wait for the one that is down. The remaining four cannot tell this from the schedule above, so they must
wait. New attempts proceed.

One combination stays open: a witness loses its disk while an attempt that a peer's old log lacks is undecided. Copying
the ranges of lost revisions in recovery looks like the fix, but is unsafe. A minority can record a range for a peer that
the majority fences, and copying that range would hide a chosen record. [bugs/witness-forgets-voided-vote.md](bugs/witness-forgets-voided-vote.md)
has the part that is safe to copy.

## Wrong guesses

- *A recovering witness may accept anything, because peers do not count its replies.* They count its later replies, which
  report the same value. The review accepted this rule, and 1 was the model's first counterexample.
- *After the fix for 3, five witnesses tolerate two lost disks.* The unmodified model then failed with 2.
- *A model that passes has checked something.* The first recovery model never sent ballot 0, and passed with 43,565
  states. Six of its seven mutants passed too, which exposed it. The first pipeline model never aborted the oldest turn.
  That is why a mutant without a counterexample fails the run, as does a switch that no check lists.
- Two counterexamples were errors of the models. An old disk held a ballot that nobody had proposed, and a restarted peer
  revised an unresolved attempt, which the code never does. The second is now a mutant.

## Options

1. One model with channels. Not built: the separate models reach millions of states each, and their states multiply.
2. **Chosen:** one model per mechanism, where a message is a fact that stays true once sent. This gives loss,
   duplication, delay and reordering without any queue contents in the state.

| Reduction | Result |
|---|---|
| Clear the backup after the last restart, and the acceptor set after the decision | Fencing with two attempts: unfinished at 9.5 million states before, 8.1 million in all after. |
| Sort the three witnesses of five that never restart | Unfinished at 16.0 million states before, 12.4 million in all after. |
| Spin's `-DCOLLAPSE` | 214 bytes per state against 192 without it for five witnesses, because nearly all state is global. Not used. |

Three attempts at three peers with locks did not finish: the search was stopped at 12.4 million states, without an error.
