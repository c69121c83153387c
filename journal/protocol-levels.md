# Protocol levels

## The problem

Nodes required equal wire versions, so every upgrade stopped all members. Three more things made mixed releases unsafe. A decoder
dropped an unknown trailing field silently. A group's fingerprint hashed the encoded `SharedTable`, so any new field would have stopped
every group. And all releases called themselves 0.1.0.

## How a node learns the level

| Option | Result |
|---|---|
| Negotiate per connection | Deltas are relayed, and coordinators talk to non-neighbors, so one attempt would have several meanings. |
| A field of the publication, spread by gossip | Gossip takes a round trip after a connection opens, while queued messages leave at once, so each message would need a level and a buffer. Mirror processes get no publications. A later publication of a stale file would replace the only proof. |
| Adopt any higher level in a greeting | One member's edit would lock out all members with the earlier release (mutant `TRUST_UNSIGNED_LEVEL`). |
| **A signed order in the greeting, repeated in band after a raise** | The connection's order delivers the level before any message of it. Peers, witnesses, standbys and mirror processes share one implementation. |

`model/levels.pml` has 29,882 states, and each of its five mutants has a counterexample. One of them is a congested connection that
drops the repeated greeting like any other frame, so such a connection is closed instead.

A mirror connection gets the new greeting in front of its next request. Reconnecting, as after a new certificate, would have made the
mirror unavailable for a retry interval.

The main path gains one `startswith` per frame (92 ns on a loaded machine), one integer per header and one comparison per attempt. No
end-to-end benchmark was run for it.

## The level of a new node

"A new alliance has the highest level" cannot be decided by a node: an empty disk in an old alliance looks the same. Letting undecided
nodes ask each other needs a rule for two empty disks that meet first. So a file without the key means the constant 4, `dejima init`
writes the highest level, and a data directory of the last release without levels follows the same rule. A node stores the file's level
only when it has met a node with the same one, so a wrong file of a joiner is corrected by an edit and a restart.

## What the upgrade check found

Three of its first five runs refused one to three writes each at a member with standbys. An interactive transaction got `not_ready`
if a statement, rather than its `COMMIT`, met the stopping primary, or met the new one before it was ready. Both now report SQLSTATE
40001. Delaying the new primary's ports would have lengthened each failover for HTTP writes, which already wait for readiness. Four
runs after the fix, two with PostgreSQL members, had 10,400 to 11,800 committed writes each and no violation.

## Pairs of commits

The messages of level 3 kept changing until the redesigns had landed, so no earlier commit can run beside today's code. 9ada3f99 then lowered the two constants to 3, and 7e83f778
raised them again and froze the encodings.

| From | To | Result, one run each |
|---|---|---|
| 228326b0, the last with only level 3 | 7aac6c3a, the first with level 4 | All steps ran, with 7,640 committed writes. One interactive write was refused, by the fault above, which 48d894c6 fixed later. |
| 228326b0 | 7ed2bd16, or 0af491d9 | No progress once the first peer is upgraded |
| 0af491d9 with `MAX_PROTOCOL_LEVEL` and `DEFAULT_PROTOCOL_LEVEL` set to 3 | 0af491d9 | No violation in 8,706 committed writes on SQLite, and in 9,137 with `--database mixed` |
| **9ada3f99** | 7e83f778 | No violation in 11,251 committed writes on SQLite, and in 12,120 with `--database mixed` |

Two commits that differ only in those constants check the procedure, the gating and the raise. They cannot show that two different builds agree, which is the job of the frozen encodings.

## Wrong guesses

- I expected `omit_defaults` to omit trailing defaults of an `array_like` struct. msgspec 0.23 encodes them all, so a later level needs
  new message types rather than new fields.
- Refusing unknown fields in every record broke the logs of the first release, whose `CommitRecord` has a field that was later removed.
  The upgrade test found it. That type and the three legacy records stay lenient.
- Row hashes looked like stored data, but only running nodes compare them. They are frozen with a level's messages.

## Not done

A peer that the raise has excluded cannot reach its witnesses. It commits private writes while it runs, and restarts only if it has a
mirror process. Witnesses would have to answer each peer at that peer's level.
