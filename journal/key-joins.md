# Views over key joins

## Problem

A dispatcher has one view per fleet: `ride JOIN vehicle ... WHERE vehicle.fleet_id = 7`. The constant is in the
joined table, so a changed ride could belong to any view. Each view was evaluated for the ride's key after the step
and, by undoing the step, before it. Each evaluation also ran a lookup for its locks. With only 6 fleets,
`python -m benchmarks.engine production --detailed` counted 24 round trips for a booking at the dispatcher and 7 for any
other change of a ride. On PostgreSQL the undo and replay also switched `session_replication_role`, which discards
every cached plan.

## Options

| Option | Result |
|---|---|
| One query per family, with the constant as an extra column | Not built. It still needs the undo, two evaluations and the lock lookups, and it covers only views that are equal apart from one equality. The production views test `fleet_id = 7 OR contractor_id = 7`, and the apps' views use the same join with other columns. |
| Join the row images in Python, and route the joined rows | Chosen |
| Also cache the parents' columns in memory | Not built, see below |

## Design

If one table reaches all others through unique keys, a step's images and at most one lookup per parent give the joined
row before and after the step. A parent that the step wrote needs no lookup, and one that it did not write is the same
in both states. A changed parent finds its children by their foreign key, and only if a column that some view uses has
changed. The joined rows then take the path of a single table's rows, whose router finds the views by their constants.

Views are grouped by their join alone. Conditions that all of them have on one table go into its lookup, so that a
parent does not read children that no view shows. `IN` and `EXISTS` on a unique key count as joins.

Other views keep the undo. They now run their new-state lookups first, because PostgreSQL replays lazily, and a replay
that no statement follows is free.

## Measurements

Trials of shared ride and vehicle writes at the dispatchers of `benchmarks.engine production`, after a warm-up:

| Fleets | Statements | Lock keys | Python calls |
|---:|---:|---:|---:|
| 4 | 2.19 | 11.5 | 583 |
| 60 | 2.29 | 11.5 | 655 |

Smaller changes that the same profile led to:

| Change | Gain by itself |
|---|---|
| Convert a timestamp, decimal or JSON text once, and reuse one JSON decoder | Four conversions of a ride: 88 to 115 µs before, 16 to 21 µs after, in three alternating runs |
| Exact `numeric` arithmetic in Python | No statement for `price_cents * 0.01` |
| Equal `reject` rules on equal changes run once per step | One statement instead of one per view |
| Trust the before images of a view whose tables the step has not written | One lookup less when a change returns to its origin |

## The cache that was not built

The parent lookup is 19% of the dispatcher's statements. A cache could be filled only from applied commits, because
steps of different trials share a server transaction. It would also have to honor the operations of the trial's base and
of a step that is still in flight. Each of these is a way to send a ride to the wrong fleet, and the lookups of a batch
already share one round trip.
