# Writers of a shared table

## The problem

Any member of a group could change or delete any of its rows, such as the whole tariff. A `reject` rule on `dejima_origin()` names the
origin, which may be no member, and every receiver has to write it itself.

The hard case is a cycle. A write reaches the writer W and another member X, and both derive the same change of the restricted table.
X's delta is an echo and must pass.

## Options

| Option | Result |
|---|---|
| Refuse every delta of another member | Rejects the echo. |
| Apply the delta, and check at quiescence that a writer has sent it too | If X's delta reaches W first, W considers the group informed and sends nothing. The outcome depends on the schedule. W could also pass X's change around a second cycle and so become its sender. |
| X sends nothing, and waits for W's delta | X would run W's change as a new input on top of its own result, and receivers need a check anyway. |
| **Receivers hold the delta** | It counts in the checksums but is no input, so W sends its own change in every schedule. The sender's code is unchanged. |

A group without `writers` pays one attribute test per delta and one per evaluation. A held or confirming delta causes another trial
only if it changes which steps are refused. Held chunks of a large transaction are compared as bytes first, and expanded only if the
writer's chunks differ.

`writers` is a field of `Group` rather than of `SharedTable`, so that changing it is a switch without new views.

Times over HTTP on SQLite peers of one machine, as the median of 100 small or two large writes:

| Write | Without `writers` | With |
|---|--:|--:|
| One row, 3 members | 5.8 ms | 5.8 ms |
| One row with an echo, 4 members | 6.0 ms | 6.1 ms |
| 200,000 rows by the writer | 3.2 s | 3.5 s |
| 200,000 rows with an echo | 4.3 s | 5.4 s |
| 200,000 rows of an open table of the same group, by another member | 3.8 s | 3.8 s |
| One row, or 200,000, rejected | | 3.3 ms, 2.3 s |

Equal large writes varied by 20% between members, so only the echo's cost stands out. Its receivers decode the chunks to find the
restricted table's rows.

## What else could bypass it

- **Delegation** reverses the direction of a change: the host sends it, so a member could have a writer host its update. The host
  declines unless both are writers.
- **An amendment** names its authors, and is refused if one is a member of the group and no writer, whoever relays it.
- A writer that amends never sends the original change, so a writer's later round of the same row also confirms an echo.

## Wrong guess

I first let `not_a_writer` replace the receiver's own refusal. A writer that had to amend then never asked for its round, and a valid
write in a cycle was rejected.
