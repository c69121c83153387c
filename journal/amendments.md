# Amendments and origins

## Problem

An app requests a ride and the dispatcher fills in `vehicle_id`. PutGet rejected that, as it did a capped fare and a trigger on a
shared `updated_at`. A delta is never withdrawn, and members vote yes only if their net change is what the group was told, so a second
value for a row was a contradiction. Rules also could not tell an app's change from a fleet's.

## Options

| Option | Verdict |
|---|---|
| Abort, and retry with the amendment in the origin's write | On paper. Two attempts per booking, and the vehicle is unlocked between them. |
| A further ordinary step | On paper. The amender must first hold the requested row, which its own `NOT NULL`, `CHECK` or units may forbid, and its other views would disclose that row. |
| Merge concurrent amendments by column, with no coordination | On paper. An amendment can take a row out of another view or change a total, and no column order supersedes that. |
| **Chosen:** numbered rounds, granted by the coordinator | A later round's version of a row supersedes the earlier ones. A member votes yes only if its row equals the last version, so the checksum argument is unchanged. |

The protocol knows little of it. A member asks for a round by refusing the step, and versions travel as opaque row changes. A request
and its grant cost a round trip and a second trial, so an origin grants round 1 in advance if a step goes to a single member that has asked
before. The host of a delegated write has that round too, because no other member has the step yet.

A step that nobody amends pays one function call, of 101 for an incoming insert on SQLite. An amended step does not run in chunks. One of 45 MB
overflowed the send buffer and made its amender look unreachable, which is why it has its own size limit.

## Who set which value

A member behind the amender gets one row with the changes of both. If it counted as the amender's, an app could change the fare
whenever the dispatcher sets `updated_at`. If it counted as the origin's, an app's amendment would pass as a fleet's write. So a version
names the author of each amended column, and the receiver runs one putback per author. The amender finds the column in its other views through
the base columns that they show.

Three authors were still lost: the client's part of a column such as `base + surcharge`, the client's insertion that an amendment brings into a view, and the
amender that takes a row out of one.

## Side effects

An app's trigger could change another ride's fare during a fleet's write, and the fleet, as the origin, ran no rule at all.

| Option | Verdict |
|---|---|
| Treat it as an amendment | On paper. A round trip and a size limit for every counter trigger. |
| A marker among the row changes | On paper. In a cycle, a later input can explain the row, and the withdrawn marker would abort the attempt. |
| **Chosen:** a field beside the changes, read only by `reject` rules | It cannot affect convergence. |

The sender compares the base columns that it wrote with those that its inputs show. A putback's own writes for another group stay the origin's, or "only apps
book vehicles" would reject every claim. In 538 `gimlet` and 294 `production` steps it found none, at a median of 9 and 25 µs of CPU time on a loaded machine.

## Two members amend one column

For `updated_at`, the first value must win, or the triggers alternate until the rounds end. For two caps it must not, since the lower cap would be
ignored. The text of the trigger or putback decides: a value that depends only on the clock, chance or the origin is overwritten by a
captured operation, and any other is `amendment_conflict`. The same operation keeps a member's own `now()` stable when a later round repeats its trial.

## What failed

- The first version assumed that a round reaches everybody before the next begins. A member that refuses a row passes nothing on, so a later
  amender sent the old value of an amended column, and the write committed without the first amendment. Two of the first 54 simulated
  layouts with amendments showed it. Now a value without an author never replaces one with an author, and the member that has both asks for a round.
- The same gap let two members amend `updated_at` without knowing of each other (seed 851). The lower name now wins at every member.
- In a batch, a step copied a value that was then amended in an earlier step. Its second run differed from the row that had come back, and the
  fallback for constraints stored that stale row: a serializability violation in about one seed of 400. The fallback now needs every sent version to hold.
- A member that waits for a round forwards nothing, so a neighbor that had sent half of a row never learned that it needs a hint. The amender now
  merges the halves, and sends the whole row in its round.
- Another seed refused a delegated write with `too_many_amendments`. Its host asked for a round for a step that it had not yet shared, which ends as a local refusal.

## `dejima_origin()` on PostgreSQL

| Option | Verdict |
|---|---|
| A bind parameter | Reaches rules and putbacks, but no trigger. |
| A comment that the function reads from `current_query()` | One prepared statement per origin, and a client can write the comment. |
| A setting per step | The statements of different steps interleave in one transaction, and any function can change a setting. |
| **Chosen:** a setting before each statement, prefixed with a key | It shares the statement's round trip. The function knows only the key's digest. |

The peer sends the setting only if a share or a schema object names the function. The origin itself needed no new message field: it is the
coordinator, or the first member on the path of a delegated write. The feed stores only the latter.
