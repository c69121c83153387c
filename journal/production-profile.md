# The production profile

The `minimal` profile has no index, trigger, claim or interactive transaction, so tuning for it said little about real members.
Latencies are p50/p99 in milliseconds. docs/performance.md has the conditions of the runs on 76 machines.

## Design of the workload

| Problem | Rejected | Chosen |
|---|---|---|
| The app must learn a vehicle that the dispatcher picks | Columns of the request row: a putback may not change an incoming row | A second shared table, `assignment`. The client's statements end before it arrives, so a read follows the commit. |
| "No free vehicle" must be told from a wrong `SKIP LOCKED` | Accepting every such refusal; at 1% of the data, the last zones have one vehicle per dispatcher | Each open ride reserves one vehicle's capacity in its zone, so that refusal is always wrong |
| A driver's break names a vehicle that a dispatcher may have picked | Accepting those refusals | Duty is independent of the ride, and the check is that no booking lies within a break |
| Observed participants | Change feeds, which keep only 64 MiB | The members' audit logs, which also show a trigger that fired twice |
| An interactive client learns no transaction id | One more round trip after `COMMIT`, which a lost connection prevents | The private insert identifies the commit in the feed |
| SQL connections | Pools that grow: the generator lagged by 2.3 s under overload, probably from SCRAM | Fixed pools, opened before the load |

## Where it started

befe0ab with this benchmark, on one 32-core machine over loopback at `--scale 0.01`, one verified run each:

| Writes/s | 10 | 25 | 50 | 100 |
|---|---|---|---|---|
| Standard | 46/174 | 41/268 | 46/344 | 22/s commit, and the dispatchers count as unreachable |

Each claim locked the whole vehicle table, and a booking took 24 round trips at a dispatcher with only 6 fleets. `benchmarks.dispatcher --scale 0.1`
committed 43.5 ordered claims/s for 4 clients with 2 fleets, 6.6/s with 60 fleets, and at most 0.5/s for 256 clients.

## On 76 machines

One run per cell, with 2,000 or 8,000 vehicles. The machines' speed drifted, so only large differences count.

| Commit or experiment | 700/s | 1,000/s | 1,500/s |
|---|---|---|---|
| 74e1069 (70/156 at 500/s) | | 552/s commit | |
| c0394ec | 682/s commit | 614/s commit | |
| 80d1d47 without `Contended` | | 806/s commit | 764/s commit |
| 44c3046 without `Contended` and escalation, with one exclusive key per zone | | 907/s commit | |
| 44c3046 with `SKIP LOCKED` at all dispatchers | | | Standard 117/769; 68% of hot writes refused |
| 405bed2 | 71/199 | 104/3,112 | 859/s commit |
| A prototype that gives ordered claims turns per dispatcher | 72/178 | 103/1,503 | 1,111/s commit |
| 37164aa, alternating with that prototype | 71/155 | 93/547 | |

At c0394ec, one contended zone put an app's bookings for all dispatchers into one queue. Without that, only the busiest zone of the busiest
ordered dispatcher falls behind. Its bookings then occupy the apps' SQL connections, and other work waits for those.

A skeleton with the same messages, syncs and databases but no rules or conflicts ran afterwards on the same machines at 3,000/s, not alternating.
The medians of three slices of 3 s, standard and hot, were 43/77 and 77/109 on SQLite, 53/106 and 99/174 on PostgreSQL, and 60/129 and 97/163
with interactive transactions.

## The load generator alone

Mock peers with TLS answered a statement after 6 ms and a commit after 60 ms, on the generator's 8-core machine. At 3,000/s, five
processes offered all 7,000 operations/s with 2.4 cores and a lag p99 of 1.7 ms, and three with 2.0 cores and 1.8 ms. One run each.

- The pools were not what queued: the p99.9 of the wait for a connection was 11 ms. Sizing them for two standard deviations made it 0.1 ms.
- An interactive transaction with a floor of 84 ms took 87/108. The tail equals three round trips, those of preparing its statements
  on a rarely used connection, so connections now prepare them before the load.
- A first mock assigned every ride to one fleet, whose pool then queued for 0.9 s. In a real run, each of the 20 busiest origins had
  within 1.5 percentage points of the share that sizes its pool.

## The share of bookings

A ride arrival used to become a booking whenever no ride was due, and rides waited only 50 ms. So a slow system got more of its most
expensive write. In quarter seconds around a simulated stall of 300 ms, bookings were 0 to 3.4 times their nominal share. With a drawn share and a
reserve of 0.5 s of waiting rides, they were 0.88 to 1.21 times. The mix over a whole run is the same, but tail latencies from before
this change are not comparable. A reserve of 1 s would not fill within the default warm-up. Making an arrival wait for a due ride was rejected on paper: one member's
outage would then count in the latency of all others. A longer stall therefore still raises the share.

## Wrong guesses and regressions

- Leads looked like the cause of the slower `minimal` profile. At 5f6e0fa it had 86/172 and 80/194 with them, 82/180 and 85/159 without, and
  befe0ab had 55/131 and 55/96. The healthy runs had no lead. The two busiest dispatchers used 88% of a core against 63%.
- py-spy's default mode stops the process for each sample, which by itself overloaded a busy peer. Use `--nonblocking`.
- On PostgreSQL, 0988790 ran 59 turns of the hot rows in three runs, against 541 at befe0ab. Fewer round trips at the airport (080240d) did not
  cure it in three runs on noisier machines. The cause is open.
- Before 55d82c8, 41% of the hot writes still failed 5 to 10 s after a 30 s pause of the airport. The dispatcher's pause was not repeated after that commit.

## History checks

`dejima history run` with interactive sessions found reads of a partial cascade in the former emulated read-only transactions, a SQLite
`INTEGER` that the SQL port described as 32 bits, and hot writes that were rejected as `mispredicted` under faults. Its P4 check now accepts three
more codes for a local refusal, because a peer keeps running while its own database is down. It gained a check that no write is rejected without cause.

Runs of 200 faults had no violation at 405bed2 (mixed databases, seed 2; `production`, seed 6) and at 37164aa (mixed, seed 3; `production`, seed 7).
Neither did those at 9051798 (seeds 21 and 22), 21a015c (23 and 24) and 80e02ba (25 and 26). On a saturated machine at 96c3d49, `production`
failed twice, undiagnosed: seed 5 was still refusing writes 60 s after a fault, and in seed 6 two local writes got 40001.

## Runs on 76 machines at 6b5d5a1 and 21a015c

Standard p50/p99 of each verified run. The variants of one row group alternated.

| Load | Variant | Runs |
|---|---|---|
| `production`, 700/s | 21a015c | 54/93, 56/96, 54/106 |
| 1,500/s | 6b5d5a1 | 72/161, 71/140, 70/128 |
| 2,300/s | 6b5d5a1 | 111/329, 120/1,438, 96/249 |
| 2,300/s | 21a015c | 95/215, 105/261, 104/288 |
| | Held keys only for jobs that claim, and range changes forwarded between workers. Dropped. | 110/451, 97/281, 104/236 |
| `minimal`, PostgreSQL | 21a015c | 55/103, 57/94, 65/158, 67/114, 71/122 |
| | befe0ab | 48/88, 48/82, 55/108, 60/114, 58/106 |
| `minimal`, SQLite | 21a015c | 51/88, 50/77, 62/384, 56/108, 55/93 |
| | befe0ab | 31/53, 31/48, 36/86, 34/55, 34/54 |
| The same, later | 21a015c | 54/89, 51/101, 54/94 |
| | Without the sync of the database file | 45/79, 45/73, 46/82 |
| | befe0ab | 32/53, 33/51, 32/51 |

So 13 ms of the p50 on SQLite are not due to that sync. Only the dispatchers' higher CPU time is known to contribute.

At three times the sustainable load, 1,431, 1,322 and 1,379 writes/s committed, against 2,030/s at 1.5 times that load without retries. Those runs had 122,000 leads
for 150,000 commits, so a saturated dispatcher counts as a slow member. Whether that causes the loss is untested.
