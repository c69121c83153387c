# An independent fault check of attempt workers and suspension

## Problem

[Attempt workers](attempt-workers.md) and [suspension](suspension.md) had been tested only by their authors. This check used real processes and other
inputs, on a machine with a load average of 50 to 75 on 32 cores. So its times are rough.

| Promise | How it was checked |
|---|---|
| P1, P4, P5 | Each write has a token. The final rows and the audit triggers' rows have every acknowledged token once, and no refused one. |
| P2, P3 | Readers at the peers and in their databases check invariants across tables, and that no read goes back or lacks an acknowledged write. |
| A suspended member shows one prefix, and resumes in one commit | The same readers, except that they may lack writes |
| It resumes unless a rule or a constraint rejects the net changes | `dejima member resume` succeeds, and `dejima verify` finds equal copies |
| A lost worker costs only time; a revoked key is refused | The clients' outcomes, and the workers' sockets |

P6 was checked only through the revocation and the rows that each member ended with.

## Found

| Finding | Cause | Result |
|---|---|---|
| A valid catch-up of 501 rows with foreign keys was rejected in every pass. | The source called its queue drained with up to 256 keys left, to allow for hot rows. The member checked its constraints on the rest. | Fixed: only keys that changed again may remain. |
| Then it took over 60 s on PostgreSQL. The same write without a suspension took 0.9 s. | A transaction's missed keys came from a set. In a random order, each pass of the putbacks resolves about two links of a chain. | Fixed by sorting them: 2.8 s, and 15 s for 4,000 rows against 8.5 s. Sorting the whole catch-up would lose the order of the commits, which is the one that random keys have. |
| A group and its suspended member waited for each other forever. | The only required member had stopped the group for differing copies. The switch that starts it waits for the resumption, and the catch-up needed a started source. | Fixed: a stopped source serves once the active copies are equal. A switch without the suspended member would restore writes sooner, but could start the group while that member's copy differs. |
| One of 23,759 writes was `invalid` with `statement_timeout`, just after another member's restart. | The server reported the lock timeout of a schema check as a cancellation. Only the trial itself allowed for that. It does not depend on workers. | Fixed |
| Evicting a member stops a group while another is suspended, even if the evicted one is suspended too. | The withdrawal lasts until the switch. Lifting it needs proof that no source still serves the evicted member. | Documented |
| A rule on `dejima_origin()` can reject every catch-up. A key that was deleted and inserted keeps its private data. | A catch-up has only net changes. | Documented |

A wrong guess: under load, the rows that a member checks are not of one moment, so a hot row that refers to each new row should get it rejected. That
happened in none of 6 resumptions under 6 writers, nor in one simulated run. It remains possible, and the member then tries again.

## Found nothing

| Subject | Inputs and faults |
|---|---|
| Workers | Five peers in cyclic groups, three on PostgreSQL with two attempt workers each. Hot rows, ordered claims, amendments, interactive and large transactions, and sequences. Killed and paused workers, peers and backends, server restarts, partitions, old and empty disks, and overload. Three runs: 109 faults and 55,241 writes. |
| Both together | A hub and a suspendable member on PostgreSQL with workers and audit triggers, and a second suspendable member on SQLite, both with foreign keys. Maintenance, flapping, kills of each and of all, lost workers and backends, migrations, rule changes and direct DDL: 9,300 writes. Then with two standbys of the hub and its failovers: 12,800 writes. |
| Revocation | A raised generation closed both workers' direct connections under load, and no later write committed. |
| Catch-ups, on both databases | Rows that move away from a deleted parent under `CASCADE`, `SET NULL` and `RESTRICT`; key updates and swaps, which are refused; swapped unique values; a union view; composite keys of text, bytes and numbers across two restarts of all nodes |
| Changes during a suspension | Migrations with and without a new view at either side, a rule that is added and removed, DDL at a stopped member, a corrupted copy at either side, and a join of another group under load |
