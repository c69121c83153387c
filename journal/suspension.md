# Suspension and catch-up

## Problem

A write needs every member that it affects. With 68 members in the tariff's group and 19 on the airport's rows, one stopped fleet stopped
both for everyone. The only remedy was an eviction, and a return under a new name.

## The rule that keeps P2 and P3

A suspended member takes part in no shared write of an active member, in any group. Its database then stays at one prefix of the serial order,
and one commit takes it to a later prefix. Each simpler rule fails in a few steps. Each is a mutant of [suspension.pml](../model/suspension.pml), which Spin
finds, and a schedule in `tests/protocol/test_suspension.py`.

| Simpler rule | Failure |
|---|---|
| Each side of a partition omits the other | Both write. One controller decides, through its witnesses. |
| Suspend a member from one group only | An app reads a tariff that the fleet has missed, and its booking reaches the fleet through another group. |
| Accept the deltas of a member that is unaware of its suspension | It writes on old rows. The fingerprint of a delta now includes the suspended members, so no lease is needed. |
| Waive its confirmation, as an eviction does | The witnesses forget a commit that the member has only prepared, and it presumes an abort. |
| Deliver the part of a write for which it is not suspendable | It shows half a cascade. |
| Commit the catch-up in chunks | A direct reader sees one table of a write. |

The model has 2,770,872 states, and passed at its first complete run. Spin finds its 13 mutants, and all of that takes about 18 CPU seconds.

## Ordering a switch with writes

| Option | Verdict |
|---|---|
| The peer lock, as for a group change | Not built. It stops every write of 70 peers, also in groups without the member. |
| A key per member, added to lock sets once a switch is pending | Not built. Attempts that have voted lack the key, and workers would each need the notice in time. |
| **One key per group with a suspendable member, which its writes always lock for reading** | Chosen. An attempt needs nothing but its groups' states, and other groups have no key. |

## Who takes part in a switch

The controller must know all neighbors of a member that no longer answers.

| Option | Verdict |
|---|---|
| The controller's `alliance.toml` | Wrong. A group can be in effect before the controller has installed that file. |
| The controller takes part in every group change of a suspendable member | Not built. It would need a role in the group switch for a peer without that group. |
| **The member registers its future neighbors at the controller before it joins** | Chosen. It is one durable message, and the group switch is unchanged. |

Epochs are per member, and are timestamps. A single counter would make a party that has missed the switches of strangers disagree with the controller,
and a controller that has lost its log could reuse a number.

## The catch-up

| Option | Verdict |
|---|---|
| Replay the missed commits | Not built. Ten minutes of one hot row are 300,000 commits, and the source would have to keep them. |
| Compare range digests | Only the fallback, after 100,000 keys. Both sides scan the table. |
| **The required members log each missed key once, before their vote** | Chosen. The copy of a join then sends those keys' current rows, into a buffer. |

The member runs its putbacks twice: once before the switch, so that a rejected catch-up stops nobody's writes, and once under the switch's locks.
So the pause grows with the missed rows, by about 18 µs for each on SQLite and 60 µs on PostgreSQL. Reusing the first trial would shorten it, but it would have to be validated against the member's own local writes.
Even then the member would log and apply all rows before its next vote. A pause that is independent of them needs a first switch that only fixes a
prefix, which the member applies while it stays suspended, and a second for the rest. That is neither modelled nor built.

## Flapping

A fleet that is down for 4 s of every 7 s never reaches a timeout of 10 s, and would fail over half of all hot writes for ever. So recent outages
count toward the timeout, and each further suspension doubles the delay of the resumption. That was not enough. A first outage of 12 s costs
as much as an endless one, and each later one failed another 1.8 s of hot writes.

| Option | Verdict |
|---|---|
| A longer first delay of the resumption | It must stay under 10 s, so a fleet that is up for 11 s defeats it. |
| Repeat the request above the protocol, as a client would | Unsafe. Between two repetitions its key shows `unavailable`, which promises that the write will not commit. |
| Make writes wait for any suspendable member | It delays every refusal of a first outage by seconds. |
| **Keep a write open for up to 4 s if its member has resumed within five minutes** | Chosen, with a timeout of 1.2 s for that member. It needs no message, and the write has no attempt meanwhile. |
| **Count a finished outage twice** | Chosen too, for a fleet that was never suspended. Two outages of about 9 s can still exceed one timeout by 1.2 s. |

| `fleet_1` is paused, failed hot writes in 88 s | Before | After |
|---|---|---|
| Throughout | 141 | 135 |
| For 4 s of every 7 s | 156 | 93 |
| For 12 s of every 19 s | 176 | 141 |

Each is one run, and three runs of a single outage failed 135, 141 and 150. The second outage of the last row shows no burst of failures any more, and raises the hot writes' p99 to 1.3 s.
`tests/protocol/test_flapping.py` compares exact counts for five patterns, of which three failed before.

[The manual](../docs/suspension.md#measurements) has the other figures. With 12 fleets, the option added 0.5% to the mean CPU time per write in three alternating pairs.
With 60, successive runs differed by 30% in the wrong direction, so each pair ran at the same time: +0.4% and -1.0%, and +10% on overloaded cores.

## Checks

| Check | Result |
|---|---|
| `dejima simulate --suspension --seed 100 --count 200` | No violation in 220 suspensions, 184 rejected catch-ups, 135 crashes during a switch and 276 promotions of the controller's replicas |
| Six rules removed from the code | The first nine seeds found each. |
| `dejima history run --suspension --faults 20` | No violation in 8,466 commits, with 447 missed writes |
| The same with `--database mixed --seed 2 --faults 40` | No violation in 13,813 commits, with 1,072 missed writes. Its first run reported 18 refused local writes: their peer was down, and the checker knew no cause for a timeout of the client's pool. |

The history checker's first run had no missed write: random faults are shorter than a timeout and seldom hit a fleet. Each round now begins with such an outage.

## Wrong guesses

- A pause of 254 ms after ten minutes was taken for a cost of the long absence. The main job misses only 19 tariff changes and the hot rows in that time. That run shared
  its cores with other work, and in a second one the slowest hot write took 66 ms.
- A catch-up sees a key update as a deletion and an insertion, which would drop the row's private data. Key updates are refused during a suspension.
- A delegated write runs at the queue host, and could commit without its suspended origin, which must run its own form of it. It is refused.
- The controller's log was assumed to be one of several with each epoch. The simulator found a switch whose only party was the controller, which then lost
  that log. It now tells its own neighbors of each switch.
- A controller without a majority of its witnesses was assumed to suspend nobody. If one witness accepts the switch, another party's seal completes it, which is safe.
- At `--scale 0.01`, 1.7% of the bookings failed during an outage of three fleets in twelve. Their claims found no vehicle, with 20 vehicles per zone. At `--scale 0.1` none failed.
