# Checking the promises from outside

## Problem

The benchmark compared the final state with what clients were told. That cannot see an early acknowledgement, a partial
cascade that is later completed, or two peers that show unrelated commits in opposite orders. The simulator sees those,
but runs neither the sockets, the log files, the mirror process nor PostgreSQL.

## Options for finding the order

These were compared on paper.

1. Search for a serial order that explains all reads. It is exponential in the number of concurrent writes, and a fault
   leaves hundreds open.
2. Infer dependency edges from row versions. It is linear, but two commits in opposite orders are noticed only if a read
   falls between them at both peers, and most such windows last about a millisecond.
3. Read the peers' logs. That shares the record formats, and their bugs, with the protocol.
4. **Chosen:** take each peer's public change feed as a claim, and test it against the clients' requests, against reads
   of the database and against the other peers' claims. Every pair of commits is covered, in linear time.

A read has to identify one prefix among many thousands without transferring whole tables. It returns a sum of all
counters, weighted by key, modulo 2^31 - 1. The weight is a square, because with a linear one an increment of keys 1 and
4 would equal an increment of keys 2 and 3.

## Options for partitions

Network namespaces drop real packets, but need privileges, and a one-way drop soon stops TCP in both directions. The
**chosen** proxy needs no privileges and keeps one direction alive indefinitely. Its kernel still acknowledges data, so
only the protocol's own timeouts can detect the fault. It adds a hop, so the benchmark relays one node's links only.

## Does it detect anything?

One rule at a time was removed from the real processes, under `dejima history run`.

| Removed rule | Options | Violations |
|---|---|---|
| Acknowledge only after the last confirmation | `--faults 6` | 25 of P1 |
| Apply in timestamp order | `--faults 6` | A cycle, P3 |
| Look up a key's stored result | `--faults 10 --kind kill-all` | 9 of P3, 18 of P4, 4 of P5, 3 in the final state |
| A seal adopts an accepted commit record | `--faults 10 --kind kill-all` | 3 of P1, 3 in the final state |

The final state alone showed neither of the first two.

## Runs

On 8 shared cores, with a load average of 10 to 30. Only the second run failed.

| Alliance | Seed | Faults | Commits | Reads |
|---|---|---|---|---|
| Default, 80/s | 1 | 200 | 20,187 | 13,437 |
| `chain`, 10 Zipf rows, 4 origins, 5% rejected, delegation | 2 | No progress after 100 | | |
| The same, after a2075ab | 2 | 150 | 16,437 | 7,851 |
| Default, mixed databases, 40/s | 3 | 100 | 8,408 | 3,498 |
| `chain`, one row, 4 origins, 20% rejected, 60/s | 4 | 150 | 10,448 | 12,955 |
| Default, mixed databases, `--kind kill-database`, 60/s | 5 | 40 | 4,291 | 1,892 |
| Default | 6 | 250 | 42,159 | 10,766 |
| 3 apps, 4 dispatchers, 5 fleets, `--kind old-disk`, 60/s | 7 | 100 | 11,895 | 6,077 |

In the failed run, about half of 100 writes per second still timed out a minute after the last repair. Delegated writes
then left a slow queue and competed with its batches, which a2075ab ended among other changes.

The run with seed 5 found a direct read that lacked an acknowledged write after a PostgreSQL crash. The peer applies
without synchronous commit, so the database shows an older prefix until the peer has replayed its log.

## The changes after d01b78e

These runs had HTTP workers at the busy peers, on 8 shared cores. The `chain` runs had 4 origins and 5% rejected writes.

| Alliance | Seed | Commit | Faults | Commits | Result |
|---|---|---|---|---|---|
| Default, mixed, 80/s | 11 | 0c37894 | 80 | 11,922 | No violation |
| Default, 2 workers, `--kind kill-worker`, 300/s | 12 | e16ed92 | 120 | 53,238 | **P3**, bug 1 |
| | 12 | 0405c89 | | | **A peer exited**, bug 4 |
| | 12 | 61f4f2d | 120 | 52,827 | No violation |
| `chain`, 10 Zipf rows, delegation, PostgreSQL, 150/s | 13 | e16ed92 | 73 | | **No progress**, bug 2 |
| | 13 | 58cbf11 | 4 | | **No progress**, see below |
| | 13 | 58cbf11 | 100 | 14,207 | No violation, with no other run beside it |
| Default, mixed, `--kind kill-database`, 150/s | 14 | e16ed92 | | | **A peer exited**, bug 3, in both of two runs |
| | 14 | 58cbf11 | 60 | 17,052 | No violation |
| `chain`, one row, mixed, 100/s | 16 | e16ed92 | | | **Two peers exited**, bug 3 |
| | 16 | 58cbf11 | 60 | 5,629 | No violation |
| `chain`, one row, `--kind pause`, 400/s | 17 | 61f4f2d | 120 | 37,896 | No violation |

| Bug | Evidence | Fix |
|---|---|---|
| 1. Two peers applied two commits in opposite orders. | The log showed a second revision with a lower proposal than the first. 2 of 107,346 prepare records had one, and 0 of 108,399 after the fix. d01b78e has the same code. | 638d516 |
| 2. A contention queue stopped committing after its host was paused. | The machine was 23% idle. The host had 2,043 open writes, and each turn of 256 steps discarded one. | 03f8e9e |
| 3. A peer died without a log entry when its PostgreSQL server crashed. | `PYTHONFAULTHANDLER=1` showed SIGABRT in the event loop. libuv aborts if a watched descriptor is closed. | c9466d1 |
| 4. A peer exited if its worker was killed while starting. | Two kills, 0.15 s apart | 61f4f2d |
| 5. d01b78e could not read a newer change feed of the same format version. | The upgrade test below | a02f810 |
| 6. A hint disclosed a count of changed cells. | Reading the code | 9cf0cc7 |

The second failure of seed 13 had other symptoms than bug 2: no idle CPU time, no mispredictions, and 50 to 100 commits per second
until the end. One control run on the same commit, begun on an idle machine, passed, so it was first taken for overload.
Its causes are in [congestion.md](congestion.md). A failed run now prints a diagnosis.

Other checks:

- **Upgrade.** A mixed cluster of d01b78e was killed at 150 writes/s. One SQLite peer then lost its disk, and another was
  restored from a backup of d01b78e. 0c37894 and 0405c89 opened it with equal copies, complete feeds and the stored
  idempotency results. The checker reported only the nine commits that the test had made outside the load. A third of the nodes then
  returned to d01b78e, which showed bug 5. With 0405c89 that mixed cluster passed a second load. Mixed releases were not tested on
  rules designed to need hints.
- **Column copies against SQL.** 13 PostgreSQL and 10 SQLite schemas, each with 5 sets of shares and up to 100 random trials, covered
  triggers, domains, collations, affinities and deferred or exclusion constraints. Results, locks and rows were equal, with one exception. After
  `ADD COLUMN x REAL DEFAULT 3`, SQLite's preupdate hook reports the old value as 3, and a column copy as 3.0. Four views
  over that column still had the right changes.
- **Reference cycles and merged replay.** On 250 random SQLite schemas, no accepted putback left an orphan, and
  commits applied together gave the same rows as commits applied one by one.
- **Forked nodes.** SQLite's `random()` differed at all peers. A sampled peer, worker and witness had only their own files open.

## 73 peers at 3,000/s: c142f68

On 32 cores with CPython 3.14 and SQLite. No run was repeated. The fault counts were chosen to fit a total time limit.

```sh
dejima bench gimlet --scale 0.01 --http-workers 1 --generate-only --directory gimlet
dejima history run --template gimlet --rate 3000 --faults FAULTS --seed SEED
```

| Seed | Faults | Committed writes, with local ones | Longest round, s | Steal time, s | Result |
|---|---|---|---|---|---|
| 21 | 34 | 285,100 | 12 | 8 | No violation |
| 22 | 45 | 318,971 | 14 | 28 | No violation |
| 23 | 45 | 547,015 | 22 | 41 | No violation |
| 24 | 33 | 443,448 | 27 | 134 | No violation |
| 25 | 27 | | 54 | 322 | **No verdict.** All rounds recovered, but an outer timeout of 300 s ended the run before its check had finished. |
| 26 | 6 | 77,431 | 14 | 6 | No violation |

Three rounds of seed 25, with one fault each, took 41, 50 and 54 s, and the limit for progress is 60 s. The longest round grows with steal time,
which suggests overload. That is unconfirmed, because a round that recovered printed no diagnosis. It now does after 15 s.

The 300 s were the caller's timeout, not the command's, and they were too short. At 2bd02da, with 73 s of steal time, the rounds
of seed 25 took 54 s in all, the longest 10 s, and found no violation. The check is linear: 22 s for those 215,234 writes, and 61 s for
the 699,710 of seed 32. Its largest part, `check_effects`, takes a quarter of that, so it was not optimized. The command now prints
when the check begins and ends.

No checked run drew `kill-worker`: only 11 of the 73 peers have workers. Peers were killed with their workers.

The six proxy processes used about 1.7 cores together. Earlier runs had one, which may explain why admission control refused
9 to 14% of their writes. Here it refused at most 0.2% in a checked run.

## Reconfiguration

The reconfiguration tests had their own check: the final rows had to equal the committed writes. It could not see a stale
read, a partial commit or opposite orders. They now use the checker, but a joiner's feed lacks the commits that it copied,
and a migration expires a feed.

| Option | Verdict |
|---|---|
| Restart the check at each gap, from a checksum | On paper. A write lost in the gap would become part of the new baseline. |
| Add reconfiguration to `history run` as a fault | On paper. The workloads' routes are fixed, so they cannot describe a join. |
| **Chosen:** fill the gap from another member's feed | The peer's reads must equal prefixes of the filled feed, and a commit that is missing after the gap causes an order cycle. |

A test deletes one copied row at a joiner and commits one unreported write, and gets P2 and P5. The first run also found that
the checksum query overflowed on a 32-bit PostgreSQL key.

## The promises with the least evidence

| Promise | Method | Result |
|---|---|---|
| A witness restart has no effect | Default alliance, 100/s. Each witness in turn gets SIGTERM, SIGKILL or an empty disk, within 1 ms of the previous one's `ready` file. | e0e491c: **20 writes `unavailable`** in 54 restarts, and no violation. 663909d, with the fix 1d1ff00: none in 90. |
| Peers restart one at a time | The same, with SIGTERM and SIGKILL | e0e491c: no violation in 36 restarts, each ready within 3.1 s |
| A row split among 3 to 5 views in a cycle converges | Random layouts of 3 to 7 peers. A closure over columns decides whether a sending order exists, and gives the expected rows. One peer has a CHECK constraint. | All 7,343 valid writes committed on 800 simulated layouts, and all 238 on processes with both databases. All 2,970 invalid ones were rejected. On processes at 9b0f3b6, **17 of 86 had the code `non_convergent`** although an order existed, instead of `check_violation`. |
| A resynchronizing peer's neighbor can be evicted | 3 topologies and 4 orders of the steps | 663909d: **deadlock** in a group of three, in every order. The peer needed the definition in effect, whose dead member it waited for. After the fix f36bca3, 11 variants pass, with four members, crashes, a cancelled eviction and a pending write. |
| Stored data keeps opening | Clusters of a73fa41 and e0e491c were killed (mixed databases) or stopped (SQLite) at 150/s. One peer lost its disk, and one was restored from an old release's backup. | 663909d opened all four with equal copies and the stored idempotency results. The checker reported only the two commits made outside the load. |
| A large transaction equals an ordinary one | The same random writes on two alliances, one with chunks of 1 to 3 rows. 30 schemas had counters, aggregates, unique columns, foreign keys and `reject` rules. | 7f0def7: no wrong row in 1,442 writes. **Two were rejected only in chunks**, where a trigger made the result depend on the order of rows. Both commit after 965c93e. |
| Batched PostgreSQL queries are current and separate | Six readers, a writer, and failing, slow and writing queries, through 10 server crashes | 7f0def7: all 14,291 answered reads were current and whole, and no query wrote. |

The restarts, evictions and upgrades were repeated at 8f079e3, with the results of the fixed commits.

## 73 peers at 3,000/s: 2bd02da and 8f079e3

The command of the c142f68 runs, on three virtual machines with 32 cores. **No such run of 8f079e3 reached a verdict.**

| Commit | Machine | Seed | Faults | Steal time | Result |
|---|---|---|---|---|---|
| 2bd02da | A | 25 | 27 | 3% | No violation in 207,417 commits |
| 2bd02da | A | 31 | 91 | 3% | **A peer exited.** The direct log writes of d3307be did not repeat `io_getevents` after EINTR. 350d941 removed them. |
| 2bd02da | A | 32 | 110 | 0.3% | No violation in 653,712 commits |
| 8f079e3 | B | 25 | 4 | 45% | **No progress in 60 s** |
| 8f079e3 | C | 25 | 26 | 42% | **No progress in 60 s** |
| 8f079e3 | C | 31 | 7 | 25% | **No progress in 60 s** |

For B and C, the steal time is that of the diagnosis. Two more runs were abandoned in their first round: seed 31 on B, and seed 25 on C with
its data in memory, at 34% steal time.

In each failure, every peer with open writes was committing, and the last refusal was `queue_full`. The oldest open request was about a minute
old, which looked like a lost request. A generator that was slowed on purpose showed the same symptom: a request waited 18 s in its
connection backlog, while none had been at a peer for more than 1.1 s. So the probable cause is the lack of CPU time. 2bd02da was not run on B or C,
and its log writes differ, so these runs do not exclude a contribution from the code.

The check of 8f079e3 therefore used the 10 machines of `power-loss.md`, at 3,000/s for 220 s. A script on each machine drove the same fault injector
with one fault every 8 s, and required the node to be ready within 60 s. Twelve partitions of a machine for 1.5 s, half of them one-way,
ran beside those. A first attempt was void: the script failed at its first disk replacement and left nodes stopped.

| `kill` | `terminate` | `kill-twice` | `pause` | `full-disk` | `empty-disk` | `old-disk` | `empty-mirror` | `old-mirror` | Partitions |
|---|---|---|---|---|---|---|---|---|---|
| 26 | 36 | 39 | 21 | 36 | 17 | 14 | 12 | 9 | 12 |

These 222 faults gave **no violation** in 731,481 committed writes, 149,494 refused ones and 73,433 reads. The 101 stale direct reads were all at peers
whose disks had been replaced. Three restarts exceeded the target of 5 s: two with an empty disk took 5.4 and 5.9 s, and one after a full disk 6.6 s.
Unlike `history run`, this run required the load to recover only after the last fault. Refusals were below 0.5% from second 175 on.

## Wrong guesses

- *Ready means recovered.* The first driver began the next round as soon as every node was ready. A later restart could
  then repair a stuck node, and the collapse above would have passed. Each round now ends only when the load's open
  writes have resolved and new ones succeed.
- *Direct reads of a stopped peer's database need not be recent.* The exemption was meant for injected old disks, and
  it also hid the lost commit above. Such reads are now counted as warnings.

## 73 peers at 3,000/s: 734316e

The two seeds that had failed under steal time ran on a fourth machine with 32 cores and 3% steal time. Every round recovered.
Seed 25 had 27 faults and 253,553 commits, and seed 31 had 40 faults and 268,623 commits. Neither had a violation.
