# What the correctness fixes cost

## Per write

`python -m benchmarks.fix_costs` runs one trial and its apply, without the protocol or fsync. It ran on befe0ab and on the
current code alternately, three times each, pinned to one core of a shared AMD EPYC machine, with CPython 3.14 and PostgreSQL 15.
befe0ab needs its own `tests/support/members.py`. The table has the median and the range of the CPU time in µs. The runs differ by
up to 70%, and the current code also has every other change since that release, so only large differences belong to one fix.

| Write | Peer, before | Peer, now | Server, before | Server, now | Round trips |
|---|---|---|---|---|---|
| SQLite, update | 56 (52-89) | 74 (68-102) | | | |
| SQLite, incoming update | 56 (52-74) | 75 (75-113) | | | |
| PostgreSQL, update | 279 (271-306) | 279 (232-332) | 290 (263-318) | 275 (230-337) | 3, now 2 |
| Incoming update | 239 (236-299) | 306 (233-329) | 241 (235-300) | 298 (226-327) | 3, now 2 |
| With an audit trigger | 240 (240-256) | 340 (273-364) | 258 (256-279) | 389 (312-414) | 3, now 2 |
| With a notifying trigger | 246 (218-263) | 261 (247-413) | 256 (225-282) | 307 (284-475) | 3, now 2 |
| With a CHECK on a timestamp | 271 (225-317) | 335 (216-346) | 285 (230-350) | 354 (225-371) | 3, now 2 |
| With a function that reads a table | 281 (246-284) | 1,282 (1,124-1,294) | 354 (306-359) | 3,938 (3,583-4,155) | 3, now 4 |

## By kind of fault

| Fault | Fix | Cost |
|---|---|---|
| A refusal leaves effects | Separate result types | None |
| Old state passes for current | Timelines, heartbeats, encrypted positions and key digests ([vouching.md](vouching.md)) | 1.8 µs per confirmation and 2.9 µs per keyed write. An idle peer uses 6 ms of CPU time per second instead of 2, and an idle witness of two peers 3 instead of 0. |
| A decided commit cannot be applied | Schema sentinel, repeated applies, checks in the peer's time zone | No round trip; see the CHECK row. Unstable checks are found at the start. |
| Routine maintenance breaks a peer | Comparison of definitions | 0.1 to 0.2 ms of server time per second ([postgresql-server-checks.md](postgresql-server-checks.md)) |
| A damaged SQLite file, or one that lacks commits after a power loss | Checkpoints by the peer alone, and a sync before each confirmation | The sync added 14 ms to the median and 23 ms to the p99 of `minimal` at 3,000/s on 76 machines, at 27c952b. It is the most expensive fix. |
| A write is not captured | Transactional capture with fixed settings | 7 to 9 µs of server time per row ([postgresql-capture.md](postgresql-capture.md)) |
| | Recorded notifications | Within the noise of any other trigger, and no round trip |
| | [Automatic comparisons](outside-changes.md) | None per write. 2.9 s (2.6-3.2) of low-priority CPU time per million two-column rows and member, each hour. |
| A read takes no lock | The server's report | The last row: 4.6 ms and two round trips, only for such statements |
| The peer and the database disagree on SQL; a putback damages private data | One front end, typed parameters, narrow updates, native timestamps | At most the 19 µs by which a SQLite write grew. These were not measured separately. |
| Private data leaves a member | Withheld rows | One more round trip to the coordinator, for 6 of 900 shared writes of `production` and none of `minimal` ([key-updates.md](key-updates.md)) |
| An outcome is false, or a guard has a gap | Typed fingerprints, a second check of the token, bounded buffers | No message, sync or round trip. Their CPU time was not measured. |
