# A booking without a deferral

## Problem

Since b1b45d68 a peer defers a row while another share could still change one of its columns, because a receiver may filter on
that column. In `production`, a fleet's `fleet_ride` share can update `ride.vehicle_id`, which the app's `assignment` shows. So the
dispatcher deferred every assignment: nine hops instead of seven, and a second trial, since `Proceed` discarded the first. No test
counted hops or trials.

A run of 900 writes through the engine showed a second case that nobody had reported. A completion updates a ride and its vehicle.
The analysis paired each input with each changed view, so the vehicle's input deferred the ride's view, of which it had changed
nothing. That cost a `Proceed` whenever a partner fleet shared the ride: 20 of 150 completions.

## Options

The dispatcher cannot know whether a fleet will send a different vehicle by a path that it does not see. So every option that sends at
once assumes something.

| Option | Verdict |
|---|---|
| Forbid the fleets' putbacks to write the assignment's columns | Changes the benchmark's rules |
| Every column of an inserted row is final | Reopens the leak: one share inserts the secret with a default flag, and a late insertion through another share then runs as an update of the flag |
| Every column that the `INSERT` names is final | The same leak, with a constant or `iif(new.value < 0, 0, 1)` in place of the default |
| **A column that the `INSERT` selects from a table is final, against a share that rejects insertions and updates it only by the row's key** | Chosen. It is narrower than the existing rule that an updated column is final. A share that writes the column through a trigger or another condition still defers the row. |

The second option was the first guess. It overlooked that an insertion of a row that the view already shows runs `on_update`.

The chosen option made the same mistake: a share that rejects insertions still runs `on_update` for one that its view already shows. So
`(SELECT flag FROM options)` in place of a default reopened the leak. A selected column is now final only if the `INSERT` reads a table that the
same putback updates, which is what a claim looks like. If another path then replaces a claimed value, a receiver's filter has seen the first one.
The last section closes that case.

## What each change gains

| Change | Gain |
|---|---|
| Selected columns are final | Deferred bookings at a dispatcher: all, now 0 of 219 |
| An input defers only views whose cells it may have changed | Completions with deferred changes: 142 of 150, now 0 |
| `Proceed` reuses the trial | One trial per remaining deferral. In 50 fault-free runs of `tests/protocol/claim_runs.py`, stale trials fell from 5,739 to 4,903. |
| `Proceed` does not wait for the predecessors' decisions | A chain of deferring writes advances by one round trip per link, not by one commit. Those 50 runs did not gain: 5,427 stale trials. |
| A claim's wait is no slow vote | Not measured alone |

Without the early `Proceed`, the changes took a booking's p50 from 51-58 to 38-43 ms, in six alternating pairs of runs of 8 or 15 s:
`production` with 2 apps, 2 dispatchers and 4 fleets, `--rate 150 --round-trip-ms 5`, on 8 cores of a busy machine. Single stalls decided
the p99 of such short runs: 77 to 187 ms before, and 55 to 198 ms after.

A cancellation of a ride that two fleets share is still withheld, because either fleet can reassign it away from the other.

## Following an attempt that withholds

An attempt follows a waiting one only after its `Proceed`. If it ran earlier on those operations, its own delta could carry the
withheld value, in the same row or in one that it moves into another view.

## Records that do not depend on load

`tests/costs` had to be exact on a saturated machine. Filtering out the messages that timers cause would also hide a new hop of those
types, and repeating a run until it matches proves little. So the test stops `time.time`, `time.monotonic` and the event loop's timers in
all nodes. Two surprises: the order of tables in a `LOCK` statement followed the hash seed, and concurrent writes that made a row
hot could overtake each other and then needed a timer to end their deadlock. They now start one by one.

## A claimed value that another path replaces

| Option | Verdict |
|---|---|
| The sender defers | Every booking has nine hops again |
| The delta names the open columns, and a receiver defers if its filters read one | Not built. A receiver that only copies the column passes the problem to the next member, so every hop would have to trace columns. |
| The delta is marked, and its receiver **defers** all that it causes | Leaks (`RELEASE_BEFORE_HINTS` in `model/provisional_inputs.pml`). The coordinator ends deferrals before it acts on the sender's retraction. |
| **The delta is marked, and its receiver withholds all that it causes** | Chosen. A retraction aborts the attempt first, and the release order already lets a peer that holds the final value go first. |

An app causes no further change with an assignment, so the records in `tests/costs` are unchanged: seven hops and one trial. A member that
does pass a claimed value on waits for a `Proceed`. Seven tests fail without the mark, among them those with a copying relay and with chunks.
