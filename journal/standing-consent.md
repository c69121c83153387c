# Standing consent

## Problem

The tariff's group has 68 members. A 61st fleet needed all of them to edit a file, one member's pending column blocked it, and so did any
suspended member. A publication could not help, because a node takes no groups from it ([publishing](publishing.md)).

## Decisions

The options were compared on paper, unless a row has numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides on a joiner | Each active member, by its own files and its own copy of the publication | The source of the copy alone: a member could then not end its consent (mutant `ASK_ONLY_THE_SOURCE`). A majority would expose the minority's rows. |
| Where the allowlist goes | Beside the groups, in `Alliance.allowlists` | Merged into `members`: a removed member's own files would silently lose their shares, and each publication would recompile a standby's rules. |
| A local edit of `members` after a publication | Ignored. Consent ends by removing the policy. | A three-way merge as for nodes. After a disk loss, or before the first publication, a deleted name looks like a stale file, so the exclusion would hold only sometimes. |
| An older publication | Nodes refuse it, and a join needs every active member's allowlist. | Its version in `GroupRecord`: a stored format changes, and a resynchronized peer loses it anyway. |
| Several changes at once | One proposal per subject, beside that of the member's own files. Any switch restarts the others. | One proposal that members choose by a rank: a joiner that copies for an hour, or is refused, blocks the rest. |
| How a joiner learns the members | It asks three random members that are not suspendable. | Its file, which lists peers that never started. Any member: a suspended one is stale, and the replies would need versions. |
| Whether a pending view withdraws data | It does, unless its syntax tree is the old one with further select items. | Refusing joins for every edited view, which includes every added column. Comparing digests of a projection says nothing about later rows. |
| A joiner in the published `writers` | It joins without that right. | Adopting it: the authority could then give anybody the right to change the tariff. |

## Suspended members

A switch that changes only the members omits the suspended ones. Each adopts the members from the source of its catch-up, which refuses the old
fingerprint. The same rule lets an eviction proceed during a suspension.

The controller takes the parties of a resumption from the suspended member's registration, which lacks the joiner.

| Option | Verdict |
|---|---|
| The returning member registers the joiner | Too late. Meanwhile the controller hides that suspension from the joiner, which then refuses the suspensions of others, and takes the member for active after a resynchronization. |
| The controller learns from the refusals of a switch | The same gap. |
| **The joiner registers itself for each omitted member's current epoch** | Chosen. It does so only once it has all consents, because a registered peer that is down delays the resumption. |

[standing_consent.pml](../model/standing_consent.pml) has 523,536 states and 8 mutants. Its first run refuted my rule for who may leave. A required
member could leave if another one remained that had been a member at the suspension. But B can leave, the suspended member can adopt that, B can join again and A can
leave: no source that the suspended member knows is left. The remaining member must have been one throughout, which is so exactly if its list of missed keys is complete.

## Offers

Every party sent its offers to every other. A change with a subject now goes through one hub, which tells the others that all have consented.
The counts are of one join in the simulator, and exact.

| Members | Offers before | Pairs of peers before | Offers with a hub | Pairs with a hub |
|---|---|---|---|---|
| 8 | 280 | 36 | 130 | 15 |
| 32 | 3,456 | 528 | 580 | 63 |
| 68 | 15,300 | 2,346 | 1,254 | 135 |

Unanimous changes still send to all.

## The 61st fleet

`run_fleet_join` of `tests/operations/test_fleet_join.py` ran with `GimletParameters(scale=0.01, fleet_count=61, rides_per_vehicle=5, suspension_timeout_seconds=60)`,
on SQLite, once before the hub and once at 1396ccd6. That is 77 nodes in separate directories, on 16 cores that other work kept busy. `fleet_2` had a pending column of the tariff, and `fleet_3` was suspended and stopped.

| Step | Result |
|---|---|
| Files edited | The authority's, and those of `fleet_61`, `dispatcher_1`, `dispatcher_2` and `fleet_60` |
| The publication | 2.6 s, 1.7 s |
| From its start until all groups of `fleet_61` were in effect | 11.4 s, 7.9 s. The machine's other load differed, so this is no measure of the hub. |
| Tariff writes meanwhile | 74 and 52, all committed |
| Afterwards | A booking reached the fleet. An app lost its data directory and kept the fleet. `fleet_3` resumed, and wrote to it. |

The dispatchers' and apps' initial rows already had that fleet's vehicles and rides, so only the tariff was copied.

## Checks

`run_seed` of `tests/protocol/test_standing_consent_simulation.py` passed 300 seeds before the hub, and 120 with it and with partitions and pauses.
Of seven rules that were removed from the code one at a time, the tests found five. The other two now have a schedule each.

## Wrong guesses

- A restart recorded every member of a peer's groups as a node that its own file had once listed, and so as evicted if the file lacks it. That would have evicted each joiner at the other members' next restart.
- An optional column's `on_insert` was thought to need no rule. `dejima check` refuted it with a night fare for a zone without a tariff.
- Removing an authority closed every connection, also those that its successor had certified. Authorities now have distinct names, and only the issuer counts.

## Not checked

The recipe for members that only connect outward is tested with a TCP forwarder that accepts and closes as `ssh -R` does. The `ssh` command itself was not run to a
working tunnel. `promtool check rules` 2.42 accepts the alert file.

## An independent check

| Bug | Fix (17c313f1) |
|---|---|
| A removed member got writes as soon as it consented to its removal, which any honest one does. The switch can wait for a resumption, so this had no limit. The test had given the publication to one member only. | A proposal for another subject withdraws the data, whatever the consents. |
| A publication that removed one of the last two members had no effect, and the other proposed the outdated `members` of its own file. | A proposal that never switches withdraws the data and names the cause. Outdated `members` are ignored. |
| The leaves of two required members, each the other's hub, aborted each other forever with equal delays. | The delay of a hub depends on its nonce. |

These held, with equal copies and no row for an unlisted peer:

- 360 seeds in which every member could leave and write, with two joins at once, stale publications, old databases, standbys and crashes during switches.
- 144 schedules that evict a member while a suspended one has an undecided vote, and resynchronizations of a source, a joiner, a removed member, a suspended one and the controller.
- On real processes with both databases and workers: two joins, two kills and a removal during a suspension, under load. After a removal, HTTP, the SQL port,
  a large write and a cascade were all refused.

A peer that starts with an old publication or none got the current one before its first write in 8 of 8 starts, but no rule orders the two.
Any certified peer gets the definition and the suspended members of such a group. Refusing that would hide from a joiner whose consent is missing.
