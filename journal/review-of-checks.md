# Review of the restored checks

**Reviewer.** An independent reviewer (a model), who wrote none of the reviewed changes

**Method.** The diff from 683fc72 to 89f20dc of the tests, the simulator and the history checker, and a filtered list of the lines that
each of those 130 commits removed from a test, against the audit of 683fc72. Later commits are not covered.

## The audit's weakened checks

| Check | Result |
|---|---|
| Exemption of delegated writes in the reference model | Was removed. Seed 337 is now among the once-failed seeds. |
| Stall bound and `overloaded` in the claim runs | Was restored. Seed 238 was an expected failure at the review. |
| 45 jobs for 90 claims | Was restored, as an expected failure (49) |
| Seed counts, the timeouts of 300 s and 20 s, four once-failed seeds | Were restored |
| `KeyError` in simulated scans, local availability with standbys | Were restored. The simulator still excuses a local `timeout` or `pending` in runs with faults. |
| Exemptions of the history checker | Each needs a recorded fault. Failed reads still count for nothing. |
| `InvalidStateError` as the detection of a mutation | **Restored now.** The scripted schedules run without the peer's own invariants. |
| Third release in `test_hints.py` | **Restored now**, as b, c, b: the peer that was released early repeats. |
| Hint tests only without withholding | **Added now:** both schedules also run with it. |
| One lost write excuses all modelled rejections of a run | **Narrowed now** to the outcomes whose origin or refusing peer lost a write |
| Local write of a restarted, isolated peer | Not restored: a known issue with an expected failure |
| `TRUNCATE` refused, the admission workload, 0.3 s before a health check, a rejection that blocks the amender | Unchanged: documented or justified |
| Three-attempt models without leads or pipelines, long timeouts in tests of real processes | Not changed |

## Changes since 683fc72

| Change | Verdict |
|---|---|
| `test_upgrade.py` ignored a cursor's suffix | Weaker. Each release's form is now matched whole. |
| `test_pending_keys.py` dropped the case of one restart | Weaker. Restored, and it passes. |
| `test_migration_identity.py` dropped an exempt source table and `DROP TABLE IF EXISTS` | Weaker. Both are back. |
| The mutation of `is_valid_on_base` ignored every other assertion error | Weaker. Only a false rejection may precede the wrong state. |
| No stale trial among overlapping claims became an expected failure | Accepted: it measures speed. Of seeds 0 to 7, four had stale trials at 683fc72, and one at the review. |
| `test_migration_replay.py` no longer deletes the copied rows of `staging` | Accepted: that script is refused now, which `test_migration_identity.py` asserts |
| One more round trip in two PostgreSQL tests | Accepted: exact counts, with the schema check of a fix |
| `send_partial_inputs` also disables deferral | As strict: it must produce the partial inputs that its three tests handle |
| `ROLLBACK TO` in an aborted session, `test_mutations.py`, `test_key_history.py`, `test_stragglers.py`, `deliver_lost_vote` | As strict |

## Two wrong expectations of the generators

These corrections are the reviewer's own, and nobody else has reviewed them.

- The differential generator expected an incoming timestamp in ISO format, although a SQLite member uses its column's format (seed 19).
  The plain database now gets the stored spelling, and the instant must equal the requested one.
- The recovery generator expected `resynchronize` to refuse whenever the peer named other columns (seed 8). A peer also says that for a
  log that precedes the database's offline column change, where the command loses nothing. That message is misleading.

## Later reviews and runs

An independent tester (a model), recovery and protocol, reviewed the tests that changed from 89f20dc to b37afbe.

| Change | Verdict |
|---|---|
| The differential generator takes a timestamp's spelling from the product, and accepts a refusal if any spelling fails | Weaker. It now derives the spelling from the plain column's first values. While the format is open, it runs only writes whose outcome is the same in each format. |
| `test_late_inputs.py` no longer counted the deltas | Weaker. It counts them again. |

`commit_when_available` now also retries `key_history_unknown`, which replaced `unavailable` for a keyed request to a peer that is
not ready. It still requires the commit.

At b37afbe, 20 minutes of the recovery generator passed 17 of 18 seeds. Seed 9 showed [a bug](bugs/column-change-reported-as-loss.md).

## Changes from b37afbe to 372b430

An independent tester (a model), cascades, read the changed tests and oracles. No seed, numeric timeout or load rate was eased.

| Change | Verdict | Correction |
|---|---|---|
| Every simulated resynchronization matched keys | Weaker | It uses the default, and matches keys only after the fence that asks for it. |
| An expected failure in `test_known_outages.py` was not strict | Weaker | It is strict, over up to five clusters. A killed peer has a strict one too. |
| `test_key_history.py` waited for `ready` before it repeated the key | Weaker | The wait is removed. A peer that is not ready answers `key_history_unknown`, which `commit_when_available` retries. |
| The `table_file` case of `test_known_storage.py` deleted all rows | Weaker | It deletes one row again. |
| Two expected failures of privilege escalation were deleted | Weaker | Both are back in `test_rights.py`, for trusted roles. |
| `test_recovery.py` checked key updates only with `--match-keys` | Weaker | The default command has its test again. |
| The retry of `key_history_unknown`, the wait for a joiner's refusal in `test_pending_changes.py`, redrawn writes in the differential generator | Accepted | |
| All other changes | As strict, or stricter | |

## Changes from 372b430 to 474f7ac

An independent reviewer (a model) read each commit's changes of existing tests, oracles and simulator checks, including the corrections
above. No seed or timeout was eased. Nobody else has reviewed these corrections.

| Change | Verdict | Correction |
|---|---|---|
| `run_after_backup` commits a write before the backup | Weaker: it hid two bugs | Both are fixed: an [expired key update](bugs/expired-key-update-unnoticed.md), and a [rejected one](bugs/key-update-loses-its-insertion.md). |
| `test_provisional_primary.py` got an unchecked write | Weaker | The idle cases are back, one as an expected failure. |
| `test_copy_retention.py` lost a backward jump after the file's creation | Weaker | It is back as an expected failure. |
| `check_step` in `test_view_deltas.py` accepted an unchanged row at any key that the product marked | Weaker | The transaction must update a key column. |
| The archive repair could fill the gaps of three restore tests | Weaker | They run without free disk space, which disables it. |
| `test_migration.py` replaced a table lock by a sequence lock | Weaker | It holds both. |
| Five sequence tests expect 40001 first, and an extension's operator locks its own table | Accepted: recorded costs of fixes | |
| A computed upsert key, EUC_JP text in DDL and an expired key history expect a refusal | Accepted: nothing changes | An `INSERT` without `ON CONFLICT` has its own expected failure. |
| Stalls 40 ms apart may cause `queue_full` | Accepted: the member runs for 8% of the time, and `overloaded` is documented | |
| `setval` over HTTP, and `ALTER TABLE` with pending trigger events, were removed | The old cases were wrong: the API and PostgreSQL refuse them | |
| The tests and the reference model of amended `RETURNING` and of side-effect authors were reverted | Accepted: they check the promised behavior | |
| A UUID child without a foreign key became an expected failure | Accepted: the assertion is kept | |
| All other changes | As strict, or stricter | |

## Changes from 826c3dd5 to 829a325c

An independent tester (a model) read the changes of existing tests, generators and benchmarks. The rules and checks of `gimlet`, and those of the simulator, are unchanged.

| Change | Verdict | Correction |
|---|---|---|
| `test_server_locks.py` stopped waiting once the slow write had ended | Weaker: a write that failed before its sleep passed | Only its success ends the wait. |
| `test_step_cache.py` no longer compared the assigned rides in one schedule | Weaker | It compares them again. |
| `test_decimal_comparisons.py` expects `putback_mismatch` for 0.3 in a view of `fare + 0.2`, which was accepted | Accepted: an upgrade step in the changelog, with exact stored values | |
| The differential generator uses one timestamp format per SQLite schema, and a default that names it | Accepted: other formats are refused now. It expects the exact text and skips no write, but generates no mixed column. | |
| `test_parameter_comparisons.py`, `test_value_meaning.py` and two engine tests write one timestamp format | Accepted: `test_timestamp_formats.py` asserts the refusal of others | |
| `slow_member` omits failures from its percentiles, and warms up for 12 s instead of 5 | Accepted: it prints the failures, and the manual says so. Earlier percentiles are not comparable. | |
| An expected failure in `test_waiting_ddl.py` ends after 30 s, and two archive tests wait for the last segment | As strict | |
| `test_batch_privacy.py`, `test_wide_groups.py`, `test_late_inputs.py`, `test_privacy.py`, `test_imports.py` | Stricter | |

The tester also tried to break the changes of the protocol. That found [four leaks](bugs/batch-releases-hidden-rows.md#refusals-that-the-coordinator-overlooked)
and [a wrong claim](bugs/claim-skips-returned-row.md#the-step-cache-had-the-same-fault). The rest held:

| Change | Test | Result |
|---|---|---|
| 05ee5f0c, statements without the earlier replays | 16,000 random PostgreSQL batches with unique keys, foreign keys and triggers, against serial runs | Equal. Without its validation, each of four seeds fails within 500 batches. |
| 08020711, shedding | Limits injected at random times into 108 simulated runs, which aborted over 5,000 attempts | No violation |
| 110faedc, no early seals with a backlog | The owner or an origin crashes or pauses during 80 bookings | The others decide within 0.62 s or 0.16 s, as without the limit |
| db8074d7, eight pings per interval | 21 slow neighbors pause together | All are unreachable after 0.69 s, as without the limit |
| 96082f65, f59b1665, 979e82b9, ebe89630 | Over 2,000 new runs of the claim and batch generators, half with workers | No violation |
| All | 1,291 new seeds of `dejima simulate`, in all six modes | One failed: `--reconfigure --seed 7200065`, a joiner's `group_not_started`. That is a known issue, and fails at 826c3dd5 too. |
| 88bcd17e, d9b55a24, 9eb834bb, d5410d7c, 534ab34d, 331e1f8f, f757e548 | Read only. Memory under the new thresholds of the garbage collector was not measured. | No fault was found |
