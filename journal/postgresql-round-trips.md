# Round trips to PostgreSQL

The engine calls its database synchronously, so every round trip blocks the peer. A direct translation of the SQLite
adapter would take three for a one-statement trial, and three plus one per row for an apply. The floor is one for each, and
less when several attempts are waiting.

All figures are CPU time on PostgreSQL 15, on 8 shared cores at a load average of 15 to 27. Caches were cold after nearly
every context switch, so the absolute values are high. Each is a single run.

## Where the time goes

One-row statements on 100,000 rows, with the variants interleaved, 1,500 times each, without fsync:

| | Client | Server |
|---|---|---|
| `SELECT 1`, TCP | 73 us | 81 us |
| `SELECT 1`, Unix socket | 55 us | 73 us |
| Trial (BEGIN, UPDATE, ROLLBACK in one pipeline), TCP | 77 us | 245 us |
| Trial, Unix socket | 58 us | 192 us |
| The same without statement and lock timeouts | 56 us | 181 us |
| Apply, set-based from a JSON array with a row-count check, TCP | 69 us | 231 us |
| The same, Unix socket | 53 us | 186 us |
| Apply with plain parameters and the check | 48 us | 172 us |
| Apply with plain parameters and no check | 45 us | 141 us |

The round trip itself is nearly all of the client's cost, so the work went into having fewer. Local servers are reached by
Unix socket, and so is the two-phase-commit baseline. A second statement form for single rows would save 14 us and was not
kept. The row-count check costs 31 us and stays: without it a missing row would be noticed only after the commit.

## What was built

1. **Lazy transaction state.** A trial is its list of operations. BEGIN, savepoints, rollbacks and replay are queued in front
   of the next statement, in libpq's pipeline mode.
2. **Early rollback.** A statement that has ended its step three times in a row is sent with the ROLLBACK. A wrong guess costs
   one replay. It is never made between two client statements, which must see one `now()`.
3. **Set-based apply.** Operations merge into net changes per row, except across a change of a unique value. Rows, results,
   the feed and the commit are one round trip. Apply has its own connection, because changing `session_replication_role`
   discards every cached plan.
4. **Prefetching.** The peer announces the attempts of one event-loop pass. Each step runs up to its first statement, and
   all of those statements go out together: separated by `ROLLBACK AND CHAIN` for independent attempts, and in sequence for
   a hot-row batch. The real run then takes a result only for an equal statement on an equal state. A PL/pgSQL loop was not
   built, because it would need the engine's logic a second time.
5. **A key filter.** A bitmap of digest prefixes answers the lookup of a new idempotency key.

`python -m benchmarks.engine chain --database postgresql --write-count 2000`, per write over five peers, on TCP:

| | Trial round trips | Trial CPU, client and server | Other round trips |
|---|---|---|---|
| 1 to 3, batch size 1 | 5.00 | 690 + 981 us | 6.00 |
| 1 to 3, `--batch-size 16` | 5.00 | 443 + 481 us | 1.31 |
| With 4 (trials) and 5 (other), `--batch-size 16` | 0.31 | 260 + 247 us | 0.31 |

## What remained

[postgresql-throughput.md](postgresql-throughput.md) continues from here.

The same command for `gimlet`, with no batching at all, takes 8.45 trial and 6.11 apply round trips per shared write, and
3.7 ms of client and 6.2 ms of server CPU time. Only the first statement of a step is prefetched, so a putback of two
statements with a reject rule takes three round trips. A read is handed to a thread, and apply blocks the loop during its
sync.

End to end, with synchronous apply, one four-second run each at a load average of about 20:

| | Two-phase commit | `dejima bench chain --database postgresql --clients 128` | CPU per commit at an origin and at the hub |
|---|---|---|---|
| Uniform keys | 1,453/s | 774/s | 260 us, 180 us |
| One row | 29/s | 962/s | 185 us, 105 us |

No peer got more than a fifth of a core, so the rates mostly measure the scheduler. The target of twice the baseline on
uniform keys was missed in this run.
