# Putbacks and private data

## Key updates

A delta shows a key update as a deletion and an insertion, and the receiver's deletion destroyed private columns and
cascaded to private rows.

| Option | Result |
|---|---|
| The receiver pairs rows with equal other columns | Rejected: it misses `SET id = 2, note = 'z'`, and gives private data to an unrelated row |
| The receiver refuses any deletion beside an insertion | Rejected: replacing rows is ordinary |
| The origin refuses key updates | Rejected: most are harmless |
| One change with both keys | Rejected: a member that deletes and inserts would echo another form of the change |
| A marker beside the two changes | Chosen. The protocol treats it like any change. |

A receiver checks markers as it checks changes: its own operations must yield them. If they do not, it has replaced the
row, which is allowed only without private data, and it passes a marker on. That check uses the schema and not the rows,
so it holds when a chunk boundary separates a marker from its changes.

## A deletion and an insertion of one key

A differential test against one SQLite database reported that the new row keeps the receiver's private values if one transaction
deletes a key and inserts it again. It does so at 683fc72 too, and it breaks no promise. A putback translates the change of a view's
rows, and the two states differ by an update. The manual says that no default destroys private data if another translation keeps
it, and that a Datalog share runs such a pair as an `UPDATE`. Clients also write updates in this form: SQLite's `INSERT OR REPLACE`, or
a reload of a table. Running a deletion at the receiver would destroy private columns and child rows there, and a rejection would
refuse ordinary writes. The manual now states the rule, and `tests/engine/test_key_shift_order.py` tests it.

## Cascading deletions

Running all deletions last protects reparented rows, but breaks a putback whose deletion releases what its update
claims. So the usual order runs first, row by row, and only an update that finds its row gone causes the other order.
This costs a lookup and a savepoint per row, in steps that both delete and update where a deletion can cascade.

## Unchanged columns

`SET at = CASE WHEN ... THEN at END` would keep the stored text, but still fire `UPDATE OF at`. So there is one statement
for each set of changed columns. Deriving it again for each view would take milliseconds, so the derived statement keeps
its assignments apart and only joins them.

## Partial inputs

A step awaits a group if that group's putback can write a column that hides an outgoing row, and the arrived input does not
show that column. Taken literally, every booking would await all fleets, since any fleet can reassign a ride. Views with
the same shown and hiding columns therefore do not await one another. The first version also counted the deletion of a
joined parent, which made the production dispatcher wait. Under a foreign key, that deletion cannot leave the child unchanged.

That exemption let a fleet see an app's change of a ride which the ride's other fleet reassigned by another path. Such a view
is now awaited if it already shows the row, unless an input carries the hiding columns. In `production` that is the
cancellation of a partner ride: 6 of 900 shared writes, and none in `minimal`. A first version also waited if the input came from
such a view. The simulator's cycles then withheld rows that hints were ordering, and 4 of 71 layouts rejected a valid write.
