# Reservations: `FOR UPDATE` across members

## Problem

An ORM increments a row with `SELECT ... FOR UPDATE` and then `UPDATE`. That lock is local until `COMMIT`, so the sessions of two members
both read the row, and one got 40001: about one conflict per commit. With eight members it was a livelock. Even the oldest attempt
followed a younger one, failed with it, and could not take its locks back. Each repetition also began with a new age.

## Options

| Option | Verdict |
|---|---|
| Show a session the value of an undecided commit, and make its own commit conditional | Rejected. If the predecessor aborts, the client has read a state that is no prefix (P3), and may have rolled back and reported "sold out". It is the only way to more than one commit per decision, because the client computes the next write from that value. |
| Take a turn of the existing queue at `FOR UPDATE` | A host has one queue for all its rows, so a slow client would stop every hot write there |
| Name the queue by a digest of the row's key | Members' keys differ, and a digest of an integer discloses it, also for a private row that the session locks with the shared one |
| Inherited ages only | Fair, but each commit still aborts all other members' sessions: the `plain_read` rows below |
| **A queue with a random name, which the participants of a commit map to their own locks** | Chosen, together with inherited ages |

A member learns the queue's row as the intersection of the exclusive locks of the attempts that name it. A reservation ends at the
proposal: every participant then holds the attempt's locks, so the next session waits for those, and the two hops of the handover overlap
the witnesses' round. The host rotates among members, so an app with 30 connections gets no more than one with two.

## Figures

`python -m benchmarks.row_races --seconds 5`: eight apps around one hub in virtual time, 5 ms round trips, two clients each. Two apps have clients
that are ten times faster.

| Transactions | Rows | Before: commits/s; 40001s; top two apps | After |
|---|---|---|---|
| `for_update` | 1 | 3; 2,546; 69%, and three apps had none | 42; 76; 25% |
| `for_update` | 3 | 3; 3,006; 71% | 124; 68; 27% |
| `plain_read`, which gains from the ages alone | 1 | 2; 4,749; 75% | 31; 2,870; 26% |
| `plain_read` | 3 | 6; 3,132; 39% | 81; 2,656; 26% |
| `mixed` with autocommit writes | 1 | 37; 894; 48%, and the sessions had 7% | 39; 92; 32% |
| `autocommit` | 1 | 280; 0; 25% | The same |

Real processes on PostgreSQL with workers, loopback, two members, single runs of 5 s on 8 cores of a busy machine:

| Offered | b4dd146: commits/s; 40001s; p50/p99 in ms | With reservations |
|---|---|---|
| 50/s, one row | 47; 120; 38/239 | 51; 12; 22/287 |
| 500/s, one row | 55; 445; overloaded | 86; 13; overloaded |
| 100/s, one row, half of them autocommit | 102; 159; 68/230 | 96; 43; 42/381 |
| 100/s, three rows and a private one | 96; 165; 37/159 | 99; 13; 19/99 |

Two of those p99 values are worse, but each is the third to fifth slowest request of one run. Three alternating runs of 10 s, with 16 warmed
connections per member and the same arrivals for both versions, do not repeat that:

| Offered | Version | p50 in ms | p99 in ms | 40001s |
|---|---|---|---|---|
| 50/s, one row | b4dd146 | 21, 165, 171 | 163, 1,135, 977 | 201, 381, 372 |
| | With reservations | 16, 17, 17 | 74, 101, 60 | 3, 4, 2 |
| 100/s, half of them autocommit | b4dd146 | 232, 245, 103 | 889, 962, 439 | 548, 530, 534 |
| | With reservations | 44, 39, 32 | 265, 191, 208 | 113, 91, 96 |

The other cores were busy, and both rates are near the limit of b4dd146, hence its spread. The comparison includes every other change since then.

Autocommit writes sustain 500/s on that row, so the gap is still 5.7x. What stands in the way is one
decision per commit: 11.5 ms here for the session's three round trips, the cascade, the witnesses and the apply.

## Model and faults

[reservations.pml](../model/reservations.pml) was written after the code. It finds no deadlock, and each of its ten mutants has a counterexample.

Real peers in a chain of three ran on SQLite, and on PostgreSQL with workers, at protocol levels 3 and 4. Holders idled, disconnected and were killed.
Both members that could be the host were paused and killed, and at level 4 also cut off in one or both directions. Two rows were taken in opposite
orders. In 4,325 recorded commits no increment was lost, no read was stale, and no private marker left its member. The finds were all delays:

| Find | Change | Effect |
|---|---|---|
| A write of only a private column waited for other members' sessions, one rotation per write | After one such wait of over 200 ms, the member stops using the queue until its next conflict | One of eight apps, in 6 s of virtual time: 64 commits before, 1,746 after. The others have 34 to 37 each in both. |
| On SQLite, `SKIP LOCKED` waited for the reservation | A claim requests none, as on PostgreSQL | No wait, instead of 1.07 s behind an idle holder |
| On SQLite, `WHERE id = 1 FOR UPDATE SKIP LOCKED` waited for a local holder, also without a queue | A claim that returns nothing does not lock the key in its condition | No row at once, instead of 40001 after 5 s |
| An idle holder delays the other members' sessions by 1.4 s, against 0.3 s at level 3 | None: a client that computes for up to a second can now commit | |

The first find could also be treated by passing the grant to the member's next session after a local commit. A single client would still wait one
rotation per write, because none of its sessions is waiting at that moment.

## Wrong guesses

- One inherited age per key gave two local sessions the same priority. They aborted each other's attempts, and `plain_read` committed
  nothing. Each lost age now goes to one session.
- The reply callback looked like the place to end a reservation, but it runs outside a poll, where nothing sends the message.
- A `lock_timeout` that expired during the wait for a reservation would have refused a free row. The session now goes on without it.
