# What the simulator found

A seed is meaningful only at one commit. Each protocol bug therefore also has a scripted test in `tests/protocol`.

## Protocol bugs

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 127, 181 and six more of 300, at 8b75606 | A valid write is rejected, depending on which path is faster. | See below. | b62ae67 |
| 246, 364, 370, before 025eaa1 | Resynchronization never ends. A coordinator without witnesses also keeps its participants' locks held. | Participants sealed only when pings went unanswered. The neighbour waited for a decision, and the resynchronizing peer for the neighbour. | 025eaa1: such a coordinator answers a query with `Stalled`, and the participant seals. |
| 1730, 3299, at 025eaa1 | Witnesses keep an aborted attempt of a lost log. | Only a peer whose log showed an earlier boot trimmed at its start. A resynchronization log shows none. | cb29e13 |
| 5, 10, 27, 40 with faults off, at e891866 | A hot row stalls for 270 ms without any fault. | A participant that voted to abort was not told the decision if the coordinator had no earlier vote from it or a neighbour. It held its locks until its periodic query. Withholding speculative votes had made that common. | 4fd291f, ebc5985. Runs with a gap over 150 ms fell from 4 of 70 to 0 of 140. |
| 569 with disk faults weighted up, at e891866 | A valid write gets a final `copies_differ` rejection. | A middle peer sealed and released its locks while its delta was in flight. Another write changed the row, the next peer refused the stale delta, and the coordinator still had the middle peer's yes. | 7aa9f0e: with three or more participants, a refusal is reported only after a `Recheck` round shows that all still hold their locks. |
| 669, same run | An acknowledged commit is missing at a peer. | The peer lost its log and mirror, and one of the witnesses that had voided its lost vote then lost its disk. | 7aa9f0e, in part: a decision that names a lost revision fences the peer. A second restart before the decision arrives defeats this, so the combination is still not tolerated. |
| 830 with `--reconfigure`, at 302abe4 | A member leaves a group without rows that it had acknowledged. The other members' copies are correct. | It lost its log while its files held the pending leave. It therefore resynchronized without the group, reported success, and voted for the switch. | A resynchronized peer does not vote on a group that it lacks, and its status says so. The members cancel the change, it copies the rows, and they repeat the change. |
| 835, 863, same run | A peer still pings an evicted member after 30 s. | A download from that member renewed the probe for 5 s, and a probe outlived its last demand by 30 s. | The probe of an evicted peer expires after 1 s. |
| Scale run, before cb29e13 | A peer's state grew from 49 kB among 40 peers to 114 kB among 320. | Each peer copied the alliance's lists of nodes, group members and witness sets. | cb29e13 |

For `Stalled`, the other option was to ignore pings while unable to decide. That needs no new message, but clients would
be told that a peer is unreachable when the witnesses are.

For `Recheck`, the cheaper options were to retry only on `copies_differ`, which misses a `reject` rule that fires on the
stale delta first, and to recheck only old attempts, which makes an answer depend on clocks. The extra round trip replaces
the two that a commit would take. Its cost on hot rows with many rejections was not measured.

For seed 830, the resynchronization could ask every peer of the alliance for common groups, but then any stopped peer would
block it. Fencing on an offer would let any peer stop another. Exempting the leaver from the check would hide a loss of
rows. Until the copy, the peer still serves its old rows, which its files declare private.

### Narrow and wide views of one row

Peer N gets one column of a row early, and sends a wide delta whose other column is still old. The design expected the
correct wide delta to reach N, which then asks for a hint. But the wrong delta travels too. Where the two met, the peer
refused both and forwarded neither, so N never learned of its error.

The measurement took the random layouts 0 to 149 that have a cycle and both kinds of view, with delays of up to 20 ms. Of
2,172 writes for which some sending order converges:

| Variant | Rejected |
|---|---|
| Original | 175 |
| A peer with contradicting inputs forwards what each maximal consistent subset implies, and a hint names only the inputs that the result needs | 20 |
| It also forwards while it asks for a hint, recovers deltas that it had dropped as repetitions, and a write that a batch refuses this way runs alone | 0 |

The three changes of the last row were not measured separately; each came from a trace of the row before. The search
runs only after a contradiction or a retraction. The checker used to excuse every such
rejection, and now excuses only those for which `Layout.can_converge` finds no sending order.

A sweep of 35,000 seeds, on a draft of write coalescing, found two more such rejections:

- **15545, fixed.** Two peers waited, and the coordinator always released the one that lacked input. A released peer that
  retracts now repeats its hint, up to three times, and the peer with the fewest repetitions is released first.
- **15369, fixed later.** Peer F derived a narrow delta from a wrong wide one, and sent it to B before B had run. B then had
  nothing new to tell F, so F never saw the independent input that it should wait for. The write is refused as
  `non_convergent`, and nothing is applied.

## 100,000 seeds

At a592b95, 13 of seeds 0 to 99,999 failed. Eleven of their numbers were not kept, so that commit ran again later, and again 13 failed:
11373, 19420, 21974, 28859, 56333, 59728, 62428, 69173, 72763, 74172, 79858, 85865 and 88747. All are in CI.

- **74172, a false refusal.** A coalesced attempt was proposed, the witnesses were slow, and a participant died. The origin's
  failure detection overwrote its own list of refusals, and the commit then reported step 0 as `unavailable` although it
  applied. Refusals now come from the votes, and refusing a write that has an outcome fails an assertion. The 35,000 seeds
  and 750 faults on real processes had missed it.
- **Twelve false rejections of the kind of 15369.** The search for hints depends on the schedule, so the origin now starts it
  again without its cached hints before it rejects a write in a cycle. Four searches fixed ten of the seeds, and ten searches fixed eleven.
  This lowers the probability and is not a complete algorithm.

At a73fa41 only 85865 fails. Three of its four peers share one row through two wide and two narrow groups.
[hints.md](hints.md) has its cause, and the design that replaced the repeated search.

## Errors in the simulator and its tests

| Seeds | Cause |
|---|---|
| 65, 110, 267, at 8b75606 | A session's statement that was to be rolled back failed, and its rejection was charged to the transaction. |
| 1409, at 025eaa1; 2542 has the same symptom | A peer applied a commit again after losing its disk, and the checker compared the acknowledgement with the second time. |
| 2210, at 025eaa1; 2894 has the same symptom | Commits that a peer had lost were ordered before that peer's last local writes. |
| 41393, 53240, 56308, in the 35,000 | The simulated mirror did not sync its snapshot after folding the log. The real one does. |
| 779 with `--reconfigure`, at 302abe4 | A peer without its log may name a group that the receiver does not share with it, which closes the connection. The simulator allowed that only while delivering a packet, and not when a paused receiver handled it later. |
| 2476 with `--reconfigure`, at 5eea0f6 | A packet was in flight to an evicted peer when the simulator removed its process. |
| 2566, same run | The simulated resynchronization discarded the old log without replaying it. The real command replays it first. |
| 7371, in the 35,000 | A shared write locked the row that the check of local availability assumes to be free. |

- The first test of hazard 14 passed without the rule that it was written for, because a lock conflict aborted the
  successor anyway. A mutation test exposed that.
- Random seeds needed 39 s to detect the removal of read locks, and 12 s after write skew was added to the hot rows.
- The first 5,000-peer run reported 100 kB per peer, because it counted the shared configuration's witness sets.
- Unclosed databases cost 2 MB per seed.

## Choices

- **A new layout per seed.** Reusing 500 layouts saved the rule compilation, about a third of a profiled seed. It also
  capped the variety, and made exact replay depend on resetting every cache.
- **Runs without faults.** Timeouts turn a deadlock into a delay, so a progress check under faults cannot see one.
- **Following a peer through its resynchronization.** The first checker stopped at the loss. Now the reference model
  adopts the peer's repaired state and goes on.

## What it did not find

Review and the model found the witness recovery bugs in [model-checking.md](model-checking.md). They were fixed before any
long sweep, and they need several exactly timed faults, so a passing sweep says little about that part of the protocol.

## The sweep at 557bd9e

One of 100,000 seeds failed, and two of 3,000 with `--reconfigure`. All 6,000 layouts of `tests/protocol/test_hints.py` passed.

| Seed | Cause | Fix |
|---|---|---|
| 31274 | A witness acknowledged a trim, lost its disk, and copied the aborted records from a witness that had missed the trim. They stayed until the coordinator's next attempt. | A repeated trim goes to all witnesses. |
| 556 with `--reconfigure` | A peer crashed before its record of a group's first start was durable, and restarted with files that added a member. On that member's offer it took itself for a joiner too, so its view became private, while the third member counted on it. **Its writes made the copies differ.** | It becomes a joiner only on the word of a member, or of all parties. |
| 2341 with `--reconfigure` | A peer was resynchronizing from a member that was then evicted. It installs no files until the resynchronization ends. | The manual says to restart it, and the simulated operator now does. |

## Vote deadlines

At 4af3fc2, two of 100,000 seeds failed.

- **84800.** Every abort of a write lengthened its next vote deadline. After dozens of aborts, one lost delta kept its locks for over 33 s.
  Only vote timeouts lengthen it now.
- **92722, an error of the model.** An origin lost its disk and its log after it had voted for a batch with private steps. No history had those
  steps, but later shared steps had read their rows. The model now takes their order from the lost prepare record. It uses the latest revision, which
  need not be the committed one, and also counts the tags of before images.

734316e passed all 100,000, but not **589 with `--reconfigure`**. Queued batches now had growing deadlines too. One of them could never finish, because a
member had resynchronized without its group, and that member's short waits for its peer lock missed every release. A wounded attempt now keeps the base deadline.
c4a73c4 passes seeds 0 to 99,999, and 0 to 2,999 with `--reconfigure`.

## The sweeps at 7e86c32 and 21a015c

| Seed | Cause | Fix |
|---|---|---|
| 1115, 16677, 40514, 93919 | Amended writes to one row queued for longer than the vote deadline, without any fault. | A waiter reports progress when the head of its queue has become younger. |
| 1891 with `--reconfigure` | The first chunks of a complete offer ran early although its group definition differed. The peer crashed. | The fingerprint is checked for each chunk. |
| 603 with `--reconfigure` | An offer that arrived during a switch was ignored for 250 ticks, and an idle peer counts almost none. | That time is measured in seconds. |
| 1954, 1973 with `--reconfigure` | The simulator raised where a scan process reports an error. | It reports one too. |
| 136430 with `--standbys` | The progress check asserted that a primary exists, during a takeover that had begun before the last link healed. | It waits for one. |
| 116404 with `--standbys` | A write was rejected on top of a decided commit whose lead had not passed. A later write then took an earlier timestamp, so no prefix of the order explained the rejection. | A rejection waits until every participant has applied its predecessors. No Spin model has this rule. |
| 85666 with `--standbys` | Two writes that cannot converge needed 37 s for their rejection. | The search for alternatives caches its trials: 22 s. |

Not fixed: a first primary that starts three times, copies its log to its only standby and then loses its disk before it has ever served never starts again.
It has acknowledged no write. `authorize_repair` waits for a vouching that cannot come.
