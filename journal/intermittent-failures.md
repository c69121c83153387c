# Intermittent test failures

One run of the suite failed in a test that usually passes. To find the other rare failures, the suite was repeated on 8-core
machines, with four pytest workers per suite. Every failure kept its full report and its node logs.

## Runs

"Process tests" are the 632 tests outside the directories of in-process tests (`protocol`, `database`, `rules`, `proofs`, `config`).

| Commit | Tests | Conditions per machine | Complete runs | Failed runs |
|---|---|---|---|---|
| e0e491c | all 1,780 | 1 suite | 6 | 1 |
| e0e491c | all | 2 concurrent suites | 16 | 0 |
| e0e491c | all | 4 concurrent suites | 12 | 0 |
| e0e491c | all | 2 suites, disk limited to 1,500 IOPS and 120 MiB/s | 4 | 3 |
| 350d941 | all 1,887 | 1 suite, disk limited to 2,000 IOPS | 4 | 0 |
| 350d941 | all | 2 suites, stalls | 2 | 0 |
| 350d941 | process tests | 2 suites | 38 | 0 |
| 350d941 | process tests | 2 suites, stalls | 26 | 0 |
| 350d941 | Hypothesis tests on databases | new random input each run | 18 | 0 |
| 350d941 | other Hypothesis tests | new random input each run | 56 | 0 |

A stall pins a random 8% of the processes, for 5 to 300 ms, to a core on which a real-time process spins. SIGSTOP and SIGCONT
would be simpler, but would resume the nodes that a test has paused. Stalls were expected to reveal the most races, and found none.
The slow disk found a fault in the product within four runs.

`scripts/check-model` gave 56 of 56 expected results on two machines.

## A peer exited when its mirror was slow at its start

1 of 4 runs on the slow disk, in `test_histories_of_several_hosts_merge_and_reveal_tampering`. Two peers ended with
`the mirror at ... is unavailable: timed out`.

Recovery waits for an unavailable mirror process, and so does a running peer. Between the two, `Log` writes the empty first frame of
the run. That write had the 1 s timeout of a running peer and no retry. It now has the timeout of the other recovery requests, and
after an error the peer reconnects, resynchronizes the mirror and writes a new first frame. A retry with the 1 s timeout would
never end on a mirror that is always that slow.

The regression test stops the mirror with a file size limit. With a limit of 0 it passed on the old code, because the mirror failed
during recovery already. With a limit of 64 KiB and a longer log, it fails on the old code.

## The HTTP pool closed a connection in use

1 of 38 runs, in `test_batched_writes_have_one_resumable_event_each`: `ReadError: [Errno 9] Bad file descriptor` in one of 24 threads.
Any test that sends requests from several threads could fail this way.

httpcore assigns an idle connection to a request, and the connection stays idle until that thread runs. Meanwhile another thread can
close it, if the pool holds more than `max_keepalive_connections` (<https://github.com/encode/httpcore/issues/1110>).

| Client | Limit | Errors before | Change | Errors after |
|---|---|---|---|---|
| The tests' `RunningCluster` | 0 | 1 | one `httpx.Client` per request | 0 |
| The options of `dejima.client` | 20 of 100 | 2 | the keep-alive limit equals the pool size | 0 |

Each count is of 6,000 requests from 32 threads with a switch interval of 10 µs. The counts confirm the race but are too small to prove
its absence; the argument for that is that neither pool can now exceed its limit. `dejima.client` retries after this error, so its users saw a delay.

## The fault history needs a disk that sustains its load

2 of 4 runs on the slow disk, and none of the other 104, in `test_gimlet_keeps_every_promise_through_random_faults`: `no progress in 60 s`.
After each fault, the test requires 100 consecutive requests without a refusal at 40 writes per second. With eight pytest workers on
1,500 IOPS, I/O wait was 52 to 62% of all cores and the diagnosis counted 14 to 25 log syncs per second. The peers kept committing
and refused the excess with `queue_full`, which is the documented response to overload. Neither the test nor the product was changed.
One suite on 2,000 IOPS passed 4 of 4 runs.

## Diagnostics

An assertion on a bare status did not show why a write was refused. `RunningCluster` now logs every refusal, and the statuses of
`submit_continuously` include the code and message in their repr.

## Races that a review of the tests found

A reviewer (a model) read the process tests for dependencies on timing. No assertion or timeout changed, and neither did the product.

| Test | Race | Evidence | It now waits until |
|---|---|---|---|
| `test_standby_takes_over_although_its_backend_hangs` | It could suspend the backend of a running compilation, whose hang is another, open bug | It failed with a delay of 1.5 s in the compilation | one backend has run the catalog query three times |
| `test_partial_copy_of_the_first_release_is_not_served` | It wrote at peer a once peer c served | It failed with a pause of 12 s in the start of a | all nodes serve |
| `test_restore_repeats_a_direct_setval` | It expected the periodic poll of sequences within 5 s | Reading | the log has both values |
| The two callers of `wait_until_results_expired` | After a sleep of 2 s, an empty table could mean "not indexed yet" instead of "expired" | Reading | the last batch is indexed |

The first two pass with those delays.

`test_restore_adds_no_row_to_a_detached_partition`, a strict xfail, passed if the peer's periodic check logged the `DETACH` before the
write was decided. A delay of 1.6 s after each direct DDL statement showed that, and affected none of 35 other tests of restores and
feeds. The test now holds a row lock that the check needs, and fails at its last assertion with and without the delay.

## Delayed messages and paused processes

Two of three CI runs failed for one race each, after local runs had passed. To find more, a temporary patch delayed a node's
incoming frames, its worker channels, the end of its log syncs and its start. A pytest plugin paused random nodes, database backends and the test process.
A process had a budget of 0.4 s of delay per second, so a test with few messages had most of them delayed and a test with many still ended.

| Commit | Tests | Delays | Pauses | Real races | Artifacts of the method | Unexplained |
|---|---|---|---|---|---|---|
| 53c514a0 | 2,976 with processes or threads | up to 200 ms | up to 300 ms | 1 | 0 | 1 |
| 96082f65 | 2,977 of those | up to 400 ms, and more often | up to 300 ms, four times as often | 1 | 2 | 0 |
| db8074d7 | 6,237: all but the protocol, proofs, rules, SQL and configuration | none | up to 800 ms | 0 | 1 | 0 |

Four generators passed 26 seeds with delays. Delays found both races and pauses none, as stalls had found none before. A pause hits the one relevant process in
a few percent of the runs, while delays reorder nearly every background message.

| Failure | Cause | Change |
|---|---|---|
| A restarted member in maintenance reported `ready` for 80 ms (CI) | It had logged its suspension without a sync, and an idle member never syncs. | The product syncs that record, and shows `suspended` only afterwards. |
| `peer uninstall` found an undecided vote after a clean stop: 8 of 24 runs with delays | The record of an abort needs no sync, so the stop dropped it. One rejected write before the stop reproduces it every time. | The product syncs the log at the end of the drain: 0 of 24. |
| `test_backup_is_replayed_after_each_copy_was_rebuilt`: 3 of 24 runs with delays | It expected a write in one segment. If a segment ends between the vote and the commit, two have it. | The test waits until no live segment has the write: 0 of 20. |
| `address already in use` at a start (one local run of CI) | Inferred from the ports, not reproduced: the cursor had wrapped around to a cluster with some nodes down. | A port has an owner process, and each test module is one. |

A member that was suspended while it was down still reports `ready` until the controller's next poll. Waiting for the controller would make each start
depend on it, and the neighbors already refuse that member's writes.

The cursor and the owners are in a file in `TMPDIR`, so runs with different values can still collide. That happened once, to a generator, and may also explain the first collision. All checks of CI have one value.

Holding a bound socket per port was not taken, because commands allocate ports too and then exit. One range per pytest worker would wrap sooner within a module.

The artifacts were a console that must show no slow node, a worker whose delayed channel lets a handshake overtake a new certificate, and the cost recorder, which
takes a paused process for an idle one. Once the pipe to a fork server was closed between two requests. The cause was not found, and it did not recur.
`test_bookings_avoid_a_stopped_fleet`, another suspect, passed 48 of 48 runs with delays and pauses.

Some tests must still observe a state within a fixed time: a `pg_sleep` of 0.9 s inside a commit, or a write that is `pending` after 300 to 1,500 ms. None failed in these runs.
