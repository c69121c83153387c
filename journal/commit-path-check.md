# An independent check of the faster commit path

## Problem

Between c519235f and dc30f824, range batches, the SQL port, the polls, wide groups and the copy of a join were changed for speed. The check read those
diffs against P1 to P6, the manual and the known hazards, and then recorded clients under faults. The review is model-written.

## Faults found

Each has a deterministic test that fails without its fix.

| Fault | Since | Found by | Fix |
|---|---|---|---|
| A client got `ROLLBACK` for a `COMMIT` that succeeded. When the rules changed, the forwarder's new `Transaction` was aborted during its construction, and sent its rollback behind the running request. | 4bba2e57 | Six sessions of unmanaged blocks beside repeated migrations: about one commit in 4,000 | 74ab3bb0 |
| A client got the responses to the peer's own `ROLLBACK` and `BEGIN`, after an abort during its deferred `BEGIN`. | Before c519235f | A search for other overlapping requests | 9e0ed8ca |
| An ordered claim kept the second free row. The step cache let an applied commit, which the step's snapshot already had, stand in for a removed claim of the same row. | 60cc3b17 | Reading. 106 seeds of 300 writes with 9 to 33% rejections did not hit it. | 017a2d2e |
| A peer that was rolled back with its mirror served without an acknowledged write, while the witnesses were down. It asked only its four successors by name, which may be down or in another wide group. | 84b1e121 | Reading | e438a1cf |
| A peer stopped with `IndexError`. A range batch without locks outlasted a change of its group's columns, and ran the old rows under the new rules. | Before c519235f | Seed 253 of `simulate --reconfigure` | 4577e306 |

## Runs

All on one shared machine with 32 cores, and at the commits of the time. Only the two rows that name dc30f824 follow every fix.

| Check | Size | Result |
|---|---|---|
| `history run`, `production` with 9 peers, attempts in three workers, a hot zone of 30/s | 25 faults, 20,715 commits | No violation |
| The same with 50/s and 10% rejections | 24 and 30 faults, 17,639 commits | No violation. The first try of one seed reached no verdict, since the load did not recover at a load average of up to 345. |
| The same at dc30f824 | 30 faults, 6,254 commits | No violation |
| `history run --database mixed --suspension` | 30 faults, 10,986 commits | No violation |
| A PostgreSQL dispatcher's feed, replayed to compare each claim with the first free row. It had 12 attempt workers or 2 trial workers, 10% rejections, 30% cancellations, killed workers and paused members. | 42,560 claims, 26,328 reused steps | None differs |
| The same at dc30f824, with 12 workers | 12,188 claims, 12,244 reused steps | None differs |
| Blocks of managed and unmanaged writes on the SQL port, beside migrations and 100 cancel requests a second | 5,951 blocks | Each reply matches the rows |
| A forwarded block with a read-only token, a revoked token, a new trigger or a temporary view | 8 cases | No guard is skipped |
| The failover generator. `history run` has no standbys. | 9 seeds | All pass |
| `simulate` with workers, standbys, suspensions, reconfiguration and overload | 760 seeds | All pass |
| `claim_runs` and `batch_runs`, 200 of them with slots that move every 5 ms | 1,650 seeds | All pass |
| `simulate --reconfigure` with chunks of 2 or 3 rows | 300 seeds, 767 concurrent trials | Only seed 253 fails |
| The reproductions of earlier faults, at 63325d27 | 286 scripts | All pass |

## Changed tests and the benchmark

- One fault test had its batch size pinned to 256, because its burst no longer times out at 1,024. It now runs with both sizes.
- An audited load's cleanup may outlast the drain timeout while its writes commit. Its arrivals keep the fixed timeout, so the limit on recovery is the same.
- The comparison of planned trials accepts a stronger lock mode, and still requires every key and mode.
- `DefinitionRequest` left the test of messages about another group. A peer answers it only under standing consent, as the manual says.
- `gimlet` has the same schemas, rules, mix and checks. With over 256 origins, a nearly idle SQL pool has one session, which can only add latency.

## What remains

- In a wide group, only four members per group can contradict a mirror process before it vouches. If all four are down together with a witness majority,
  a peer that was rolled back with its mirror serves its old state until a witness returns.
- A restarted member's comparison with four others finds any change of its own copy that those four do not share.
- Of 500 further seeds of `simulate --reconfigure`, three fail the progress check, also at c519235f: 549, 595, and 729 with `--workers`. A joiner's own write gets
  `group_not_started` without a fault, in the two traced seeds within a millisecond before its copy is logged as begun. Nothing is applied.

## Wrong guesses

- **The cache of column copies lacks part of its key.** `is_row_wise` covers programs and agreement checks, and a parameter's name states its column.
- **Seed 253 is a fault of the two concurrent trials.** No copy ran in it.
- **A cancel request that arrives during a forwarded `COMMIT` causes the wrong reply.** The recorded reply was the tag `ROLLBACK`, not an error.
