# A switch is an ordinary attempt

## Problem

Members must change a group without an administrator and without stopping it. Before this, a node used whatever its files
said. That left two ways to diverge silently. A peer restarted with an edited view kept its group started. And a
coordinator took the members of other peers' groups from its own alliance.toml, so an edited list committed without one
of them.

## Design

The log holds the configuration in effect, and the files are a proposal. A difference that cannot change a copy takes
effect locally. Any other needs a **switch**: an attempt of the old and new members, except evicted ones, whose commit
carries the new configuration in place of row operations.

1. A party votes yes only if its own files have the same definition, and only while it holds its *peer lock*, which
   conflicts with every lock set. So each write runs wholly before or wholly after the switch.
2. If any party has a new view, each new member votes with the checksum of its proposed copy. The coordinator already
   commits only when the checksums of a group agree. So the copies are equal when the new definition starts.
3. Prepare, decision, sealing and recovery are those of any attempt. So all parties switch or none, whatever crashes.

Offers, scans and copying are soft state, which only makes step 2 succeed. Votes name each group with its members, so a
coordinator needs no configuration of other groups.

The checksum must be ready at once under the lock. A proposed view is compiled beside the one in effect, so trials
compute its deltas and take its locks. Its digests are one scan of a snapshot plus the deltas of later positions. The
code for this replaces two bound methods while a change is pending, and is absent otherwise.

## Options

These were compared on paper.

- *Scan under the lock.* Simple, but writes wait for the scan. Migrations that are not additive do work this way.
- *Compare snapshots at one timestamp, then switch.* Wrong: a column that is still private can change in between.
- *Run the new definition as a second live group.* A slow or dead joiner would block the group during its copy.
- *A lock per group.* Every write would take one more key, and recompiling needs an idle peer anyway. The peer lock is
  added to lock sets only while somebody awaits it.
- *Stream changes to the joiner.* That needs ordering against the snapshot. The source instead queues *keys*, from the
  scan, from commits and from the joiner, and sends each row as it is now. A resynchronization uses the same code.
- *Start a new alliance with switches too.* Copies cannot change before the first start, so equal checksums in the offers
  suffice, without one peer lock per group.

## Eviction

Dropping a dead peer's confirmation as soon as the coordinator's file omits it is unsafe. The witnesses would forget the
commit, and if the peer's neighbors never agreed to the eviction, it would return and presume abort. The coordinator
instead asks each other participant whether it still shares a group with that peer.

## Wrong guesses

- A copied row was going to cascade like any write. In a cycle, a stale row would then travel back and overwrite a newer
  one. A joiner skips a row that would change another group, and asks for it again at the switch.
- A member without a log, whose files were ahead of the group, took itself for a joiner and committed writes locally. The
  simulator found it. Offers now say whether the receiver already is a member.
- The record that starts a group was not synced. A peer that was killed just then came back with an edited view and no
  agreed one to fall back on.
- The first migration check started its child process under the peer lock, so `ADD COLUMN` delayed writes by 734 ms.
  Starting it before the lock gave 165 ms.

## Evidence

`dejima simulate --reconfigure` joins, adds a column, changes a view, has a view refused, and leaves or evicts, under all
faults. `tests/protocol/test_reconfiguration.py` shows that it fails without the checksum or the peer lock.
Migrations run only in the tests on real processes.

## A dead neighbor

On real processes, a peer that resynchronized while another member of a three-member group was dead blocked that group for good.
With the old files it waited for the dead member, which was its first source. With the files of the eviction its definition did not match
the one in effect, and the eviction could not take effect without its vote. The simulator missed this because it always evicts the last member
by name, which is never the first source.

The peer now changes to a source that answers. That alone would leave an operator to write files that are half old and half new whenever the dead member
also shared a two-member group. So a source with another definition also names its members, and the peer adopts them if its files lack only
evicted ones. The alternative, a source that accepts the proposed definition, fails when the peer installs the eviction before its source does.

## Refusals that had effects

| Fault | Cause | Fix, and what was rejected |
|---|---|---|
| A refused edit still evicted a member. | The transport and the tokens took the files at the signal, before the rules were compiled. | They now follow the installation. Always waiting for it could deadlock, because its lock may wait for a node whose address the files change. So a stalled installation activates them early, and a refusal then undoes that. |
| A migration changed a shared value. | The scan was skipped for any statement that began like an addition, such as `CREATE TABLE ... AS WITH ... DELETE`, or `ADD COLUMN` with a second action or a writing default. | The statement's whole form counts, and PostgreSQL must report no written row. Always scanning would stop writes for seconds at each added column. |
| A wrong putback stopped a PostgreSQL peer after its migration. | Only SQLite compiled the rules beforehand. | They are compiled inside a transaction that has run the script. That is one more run of the script. |

## Joins and withdrawals

A copy ran as the joiner's own write, so a partner could give it any row that its `reject` rules forbid by writing it before the switch.
A join now runs those rules. A resynchronization still does not: it restores committed rows, including the member's own, which no rule checks.

A joiner commits its copy in chunks, so readers saw part of it. Holding table locks until the switch would stop a dispatcher's other groups, and
one commit of all rows would stop them for its apply. Instead, SQL that names a table being filled, or a view or function over it, is refused
if it reads. The test is textual, so it errs toward refusing. The tables are in the group's log record, so the rule survives a restart.

Refusing every write to a group with a pending change would have been the simplest withdrawal, but adding a column across 60 members takes days.
The proposed view is maintained anyway, so a write is refused only if it sends a new value that this view does not show. Neither rule costs more
than a test of one attribute while no change is pending.

## Migrations that replay differently

A list of function names missed `localtimestamp`, `DO` blocks, and inserts into a table with a volatile default. SQLite now reports each call,
through overridden built-in functions. PostgreSQL runs the script twice and compares hashes of the written rows; a short list of names remains
for truncated times, on which two runs agree. That is one and two more runs of the script while writes wait, except for a script of indexes.
