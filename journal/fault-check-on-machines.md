# An independent check of the promises, with power losses and partitions

## Question

Do the promises hold for SQLite, PostgreSQL and MySQL members with workers, standbys, batched claims and suspension, when machines lose power
or are cut off? One machine cannot answer that: a killed process keeps the page cache and closes its connections.
The check is model-written, by a tester who wrote none of the code under test.

## Promises

| Promise | Evidence |
|---|---|
| P1 to P6, on every kind of database and with every kind of worker | [`dejima history check`](../docs/history-checker.md): outcomes, feeds, reads through peers and directly, markers and the final rows |
| A suspended member shows one prefix, and gets exactly its missed writes in one commit | The same |
| A failover keeps keys and cursors, and a former primary answers no stale read | The same. The load reads at the former primary on an older connection. |
| An ordered claim takes the first free row, also in batches with rejections, and passes over only absent members | The dispatcher's audit log, and its `absent_members` every 0.5 s, with a margin of 1 s |
| A member is absent only during a fault and the 5 s after it | The same samples, and the recorded faults |
| Only `writers` change a table | Two fleets try to change the tariff every 2 s. A commit would also violate P5. |
| A crash or a failover loses no receipt | Four receipts are exported and verified for each of 200 random bookings, and for each booking acknowledged within 1 s of a fault's start. |
| Writes continue while the level is raised | One alliance starts at level 3, and publishes level 4 between two faults. |
| A listed peer joins by standing consent, also across a crash | In a fourth alliance, only the authority and the joiner edit their files. The joiner loses power during its join, and `dejima verify` finds its copy equal. |

The record cannot show:

- The joiner's reads and feed, a leave, or any other reconfiguration, migration, eviction or backup.
- Two releases in one alliance, large transactions, Datalog, clock changes, or the MySQL wire protocol: MySQL members take their writes over HTTP.
- A torn block or a missing directory sync. These power losses keep each 4 KiB block whole, and any sync saves all renames.
- P4 for a member during its own recorded fault. Some member has one for 30 to 55% of a load.
- P6 inside a database server's files, or on the wire.

## Method

Eight virtual machines with 4 cores ran these alliances side by side, with CPython 3.14, PostgreSQL 15, MySQL 8.4.2 and MariaDB 10.11.19. A ninth
with 8 cores sent their audited loads, and was never cut off. The [commands](../docs/benchmarks.md#checking-the-promises-on-several-machines) are the manual's.

| Alliance | Members | Features | Shared writes/s |
|---|---|---|---|
| `production` | 8 on PostgreSQL, 3 on MySQL or MariaDB | Trial, attempt and port workers. The hot zone's dispatcher, which is the controller, has two standbys and a server on a fourth machine. | 100, and 50 hot-zone bookings with 10% rejections and their later steps |
| `minimal` | 4 on SQLite, 3 on PostgreSQL, 4 on MySQL or MariaDB | Attempt and port workers. Three SQLite members have two standbys each. | 200 |
| `chain --amendments` | 2 on SQLite, 1 on PostgreSQL, 2 on MariaDB | Port workers, mirror processes on other machines, level 3 | 40 |
| `chain` with a joiner, not in the rehearsals | 2 on SQLite, 2 on PostgreSQL, 2 on MariaDB | Standing consent | 30 |

The first two suspend a fleet after 1.5 s, sign receipts, and use the SQL port for half of the writes. A fault is recorded for each node of its machine. It ends 1 s after
the first status samples in which that member is ready and neither suspended nor unreachable, and after a power loss not before `cluster up` has returned.

## The last three runs

| Run | Commit | Load | Power losses, of them at all machines | Partitions | Other faults |
|---|---|---|---|---|---|
| A | 7c24d77 | All four alliances for 395 s | 11, 2 | 5, one of them one-way | A paused machine, killed and paused workers |
| B | The source of 5ec9864 | The first two for 235 s, at 50 to 60% of the rates | 6, 2 | 3, one of them one-way | Killed workers |
| C | c146c3c, which lacks only the fix 5ec9864 | All four for 275 s, at those lower rates | 7, 2 | 3, one of them one-way | A paused machine, killed workers |

**No checked record has a lost, partial or repeated write, a stale read, an order cycle or a private marker at another member.** The checker did not pass
`production` or `minimal`, for the refusals below. Former primaries refused all 46 reads. The counts of writes include local ones.

| Run | Alliance | Committed writes | Reads | Missed writes in catch-ups | Reported |
|---|---|---|---|---|---|
| A | `production` | | | | **No verdict** |
| A | `minimal` | 92,161 | 34,380 | 2,318 | P4: 197 at cut-off or paused primaries, and **59 without a fault** |
| A | `chain`, with a joiner | 6,277, 10,236 | 36,033, 27,743 | | Nothing |
| B | `production` | 32,868 | 12,964 | 466 | 15 rejections, each without a free vehicle of a present fleet |
| B | `minimal` | 29,638 | 23,350 | 301 | P4: 74 at cut-off primaries, and 2 with 40001 during a takeover |
| C | `production` | 36,693 | 12,986 | 325 | 48 such rejections |
| C | `minimal` | 34,043 | 22,722 | 439 | P4: 60 at cut-off primaries, and 3 with 40001 during a takeover or a restart of all replicas |
| C | `chain`, with a joiner | 3,278, 3,598 | 18,474, 14,366 | | Nothing |

In C, the counters and logs show 47,100 attempts in workers, 2,190 batches of claims and 350 refused ones, 10 suspensions and resumptions, 26 promotions,
63 repaired logs and 25 lost workers. All 5,164 ordered claims of B and 5,595 of C were in order. No write of a non-writer committed: in C, 438 got `not_a_writer`.
No start in A or C compared its copies, so the stop stamp's fix holds.

| Finding | Cause | Result |
|---|---|---|
| In A, the hot zone's dispatcher signed no receipt for at least 106 s, and also none while it was idle. | Eight members repeat up to 64 overdue requests each second. It answered each from its remote database before it signed again, and that connection was busy throughout. The cause was read from the code, and not reproduced. | 5ec9864 answers a repeated request once per pass. With it, all 3,008 receipts of B verified. |
| In C, 158 of 1,612 exports in `production` got 404, while the status showed no lag. The five that were printed were at that dispatcher. All 6,000 of `minimal` in A and C verified. | **Unknown.** A peer tracks only 64 seconds per signer, and requests the others at an export. Each export was tried once, and the machines were gone before a second try. | Open. It may be the same stall, or a loss. |
| In A, the `production` load ended with 7,015 unsent arrivals, so it wrote no complete record. | The hot zone committed 30 to 38 of its 50 bookings per second even without faults, with a 3 ms round trip and up to 15% stolen time. Its copies were equal. | B and C used lower rates. They do not replace a verdict at this rate. |
| In A, 57 local writes at a MariaDB member were `pending` for up to 7 s, and 2 timed out, 11 s after a partition. | Both members of that server made about one commit per second, with up to 100 transactions each. Overload is probable, but unconfirmed. | Open |
| In C, one status sample each listed four members as absent outside a recorded fault. | Not examined | Open |

## What the rehearsals found

Two loads ran on c9c0b05 with the generator's fixes as they were made: 250 s with 10 faults of machines, and 115 s with 4.

| Finding | Cause | Result |
|---|---|---|
| After a power loss, the groups of PostgreSQL and MySQL members refused writes for about 10 s, "because the database changed while the peer was stopped". No check failed: it showed in the status samples. | Each start truncated and rewrote the stop stamp without a sync, and an empty stamp counts as a change. The comparison takes longer with more data, and needs every member. | **Fixed** in 46b09d0 |
| Three interactive writes stayed `pending`, and the hot zone ran out of vehicles, which voided the first `production` load. | The generator's SQL connections had no TCP keepalive, so one that waited for a reply at a power loss waited forever. | Fixed in d50e264 |
| A load host would have sent PostgreSQL's dialect to the MySQL members of other hosts. | It took their kind from `database_url`, which only their own host has. | Fixed in 3e6d0b1 |
| 169 local writes at members with standbys were `not_ready` or `not_primary`, and 5 were repeated after 40001. The checker reports both as P4. | All used the SQL port. The refused ones were on connections to a primary that was cut off from its standbys and witnesses, but not from its clients. It keeps them open until it learns of its successor. The five reached a new primary during its takeover. | Both are what `docs/standbys.md` says. The checker was left unchanged. The first is now a known issue. |
| 1,016 claims were reported as misordered. | They passed over absent fleets. The final check had not found the recorded faults, which were outside the load's own directory. | With them, it omits the vehicles of every fleet whose dispatcher had a fault, here all. So the stricter check above replaced it: 0 of 5,106 were misordered, and exactly 1,016 without the absences. |
| One booking was rejected with `putback_mismatch`, as were 85 in a run on one machine. | No present fleet had a free vehicle in the zone, as the audit log shows. | Correct. The checker does not know that cause. |

A wrong guess: two of 2,860 receipts seemed to be missing. The script had shared one failover client among threads, and both were there.

## The checker can fail

Each row is the check of a copy of the second `chain` record, with one change.

| Change | Violations |
|---|---|
| One read's checksum plus 1 | P2: 1 |
| One read returns an earlier read's value | P1: 1 |
| One feed event loses its rows | P2: 1,896 |
| Two commits of one peer exchange their positions | P2: 31, P3: 1 |
| The faults are not recorded | P4: 1,262 |

## On one machine

The runs shared 16 cores with other work. None was repeated. Writes include local ones.

| Run | Commit | Seed | Faults | Committed writes | Result |
|---|---|---|---|---|---|
| `history run --suspension`, `production` with attempt and port workers, a hot zone with 10% rejections | c9c0b05 | 4201 | 40 | 38,390 | The 85 correct rejections above, and no other violation |
| `history run --suspension --database all` | 52ece43 | 4202 | 80 | 30,698 | No violation. Catch-ups supplied 2,601 missed writes. |
| The first without `--suspension` | 46b09d0 | 4204 | 60 | 22,054 | No violation |
| The second with workers and `--kind kill-worker` | 46b09d0 | 4205 | 60 | 16,835 | No violation |
| A recorder and a checker that share no code with the product: five peers in cycles, with workers, amendments and large transactions | 46b09d0 | 4203 | 37 | 15,391 | No violation |
| `tests.generators.failover` | 46b09d0 | 4206000 to 4206010 | 111 | | No failure |
| The separate recorder and checker | 7c24d77 | 4222 | 41 | 11,908 | No violation |
| The third, with 30% rejections | 7c24d77 | 4223 | 40 | 25,930 | No violation |
| The second with workers | 7c24d77 | 4224 | 50 | 16,179 | No violation |
