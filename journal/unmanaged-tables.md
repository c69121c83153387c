# Unmanaged tables and prepared transactions

## Problem

An application has hundreds of tables, and its shares reach a few. Managing all of them puts every write through the peer's locks
and log, and stops the whole application with the peer. Leaving some unmanaged raises two questions: which ones, and how one
transaction can write both kinds, when the peer commits by replaying captured rows.

## Which tables

The set is the closure of the shares' tables under triggers, defaults, checks and foreign keys. A foreign key counts in both
directions, because a child's insert reads the parent and a parent's delete reads the child.

- Matching words made a column `status` pull in a table `status`. Shares and views are now parsed to remove such names. Trigger bodies
  are still matched by words, as the lock planner matches them.
- The adapter opens without shares during a migration, and with the files' shares before the log says which are in effect. Computing the
  set from those would drop the guards of shared tables for a moment. Those opens keep every guarded table.
- Remembering every table that a share ever reached would be simpler, but no table could then become unmanaged.

## Transactions that write both kinds

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to prepare | After the last vote, before the commit record | Before the first vote: a change that returns to its origin could no longer join the transaction. |
| The position | A marker row in the transaction, which the position's own commit deletes | The position is unknown at `PREPARE`. Without a marker, a crash between the two commits would replay the rows. |
| The owner | The peer's role | Only the owner can commit it, and a membership in the client's role can be revoked meanwhile. |
| Recovery | Roll back what the log does not know, then commit the rest during the replay | Committing all first shows direct readers a state that is no prefix. Rolling back last lets an aborted transaction block the replay. |
| Late or failed rollbacks | Each second, roll back discarded identifiers, and unknown ones older than the adapter | The first version rolled back every unknown one. A review showed that a replaced primary could so undo its successor's transaction. |
| Refusals | Translate the error of `PREPARE` | The peer's own test for notifications is a superset, and would refuse every trigger with `EXECUTE`. |

A prepared transaction has no backend to end, so no earlier commit may wait for it. [Native sessions](native-sessions.md) lists the locks
that ensure that. With `SKIP LOCKED` that is a table lock: in an 8 s run of six clients on a two-row queue, 74 of 134 such
transactions got 40001, against 20 of 134 without the claim.

Compared with a commit in the backend, a prepared one adds a round trip for deferred work, three on the apply's connection, and two
syncs of the server. It is applied alone. Other writes pay one test of an empty set per apply, and an idle peer two catalog queries per second.

`dejima history run --faults 40 --rate 40 --seed 5 --database postgresql` found no violation among 435 such writes.

## Client roles

| Option | Result |
|---|---|
| Log the backend in as the client's role | Not built. Putbacks and the commit run in that backend with the peer's privileges, so they would need a `SECURITY DEFINER` function that runs any SQL for whoever knows a secret. |
| Relay the client's SCRAM exchange | Not built. Over two TLS connections, the server takes the missing channel binding for a downgrade. |
| **Verify the password on a separate connection, then start the peer's backend with `role`** | Chosen. `session_user` is the peer's, and the statement guard is what keeps the client in its role. |

The capture trigger reads each sequence's last value, for which a role with only `INSERT` on an identity column has no privilege. Only such
sessions call a `SECURITY DEFINER` function for it.
