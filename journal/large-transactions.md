# Large transactions as commuting trials

## Problem

One trial of a million rows took 9 to 13 s and 0.8 to 1.1 GiB in the engine alone, on the event loop. A peer that is
silent for 0.7 s is unreachable. The target was 512 MB, with unrelated writes continuing. All timings below come from a
machine with 8 cores and a load average of 7 to 34.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The whole trial on a thread | Answers pings, but SQLite has one writer, so small writes would wait 10 s at each peer in turn. Kept as the fallback. |
| A second connection that gives up SQLite's write lock | A rollback cleans the shared WAL index, which would endanger the real writer |
| Each chunk as its own step of the cascade | Peers would work in parallel. But a peer with an aggregate view would have sent intermediate values, and the whole attempt would need a restart. |
| One trial per chunk, and store and forward | Every choice is local, and the result is that of an ordinary trial |

## Design

Trials whose lock sets do not conflict commute. So each chunk runs alone on committed state and is rolled back, with
other transactions in between, and the concatenated operations are valid if no two chunks conflict. The check keeps an
8-byte hash per lock key. The lock table gets table locks instead. A conflict falls back to one whole trial.

One refused chunk that conflicts with no other is a final refusal. Two are not: each stops early, so its locks do not
show the writes that the other may need.

The cascade sees all chunks of a delta as one change that compares by its bytes. Tags, checksums, votes, the prepare
record and recovery are therefore unchanged. Deltas that arrive during the trial are delayed until the peer has sent its
own. In a cycle they then equal its output and are dropped. Any other second input expands the cascade to ordinary rows.

The origin's statement and the apply cannot be divided. They are `Effects.tasks`: the driver runs them on a thread,
answers pings, and defers the other events. SQLite's progress handler compresses the captured rows as they accumulate.

## Numbers

| Per row of a four-column update | |
|---|---:|
| Encoded operation, before and after zlib level 1 | 48 and 14 bytes |
| Compression and decompression | 0.35 and 0.13 us |
| Statement with capture | 3.1 us |
| Apply | 2.7 us |

The last two are the floor of a small write's stall. Lowering it needs capture and replay outside Python, such as SQLite's
session extension, which misses some rows and their order.

## What failed

- **A timeout allowance per row.** A 50,000-row insert on PostgreSQL was retried, and the following update did not
  finish in 90 s. Its chunks take about 150 us per row against an allowance of 50. Peers now send `Progress`, and the
  allowance grows with each abort.
- **Applying at once.** One run had a stall of 33 s. A trace of another showed the third peer starting its apply when
  the other two ended theirs (3.7 + 2.9 s). The likely cause is an undecided small attempt that precedes the commit there
  and waits for a suspended peer. With a delay of up to 0.3 s before the apply, all peers started within 0.4 s of each
  other in three of three commits.
- **Starting a task from a task's callback.** It left with the next poll, which first resumed the job without a result.

## First start of a large database

At `--scale 0.1` with one app, which holds 4 million rides, the start took 42 s, a restart after SIGKILL 1.8 s, and an
idle peer 54 to 58 MB. Three things grew with the data:

| Finding | Change |
|---|---|
| The write-ahead log stayed as large as the database, 160 MB | It is truncated after the load, and limited to 32 MiB when it restarts |
| The fleet with a union view peaked at 79 MB against 60, in the sort that checks its keys | `temp_store = FILE` gives 60 MB. A one-row commit takes 42 to 57 us with it and 45 to 60 us without. |
| The readiness timeout was a fixed 120 s | It restarts while a silent peer uses CPU time |

## Dependent and refused chunks

`python -m benchmarks.large_fallbacks 1000000` on CPython 3.14, one run each. The peak of the peer concerned, in MB:

| Case | e0e491c | d19e9f3 | Change |
|---|---:|---:|---|
| `independent` | 167 | 166 | |
| `origin_sum` | 757 | 198 | Serial trial |
| `receiver_sum` | 1,423 | 175 | Serial trial |
| `counter` | 1,358 | 176 | Serial trial |
| `reject_rule` | 1,312 | 93 | Final refusals |
| `constraint` | 1,764 at 300,000 rows | 92 | Final refusals |
| `interactive` | 578 | 576 | |
| `postgresql` | 815 | 812 | |
| `shared_table` | 1,558 | 1,561 | |
| `parent_row` | Not run | 1,395 | |
| `second_input` | 1,986 | 1,987 | |

**Serial trial.** Conflicting chunks run as successive steps of one transaction, which forgets the operations of each after
compressing them. Hashes find the shared rows that several chunks change. `reject` rules run last, on the net changes.
Whatever could differ from the undivided step falls back to it. The first version put repeated keys last, and a
receiver's order-dependent trigger then rejected a write that commits when small (fixed in 965c93e).

**Final refusals.** A chunk of row-wise putbacks retries every row before it is refused, so its locks do show its writes.
Datalog and the agreement check of a join's parent stop early, and still need the whole trial. That trial also kept
the traceback of every refused row; it now keeps the first.

Passing the conflicting operations as the `base` of later chunks was not built: an aggregate would need all of them.
The last five cases miss the goal of 512 MB. They need compressed operations in sessions, in PostgreSQL's capture and in view writes,
a limit on the changes of an ordinary trial, and packed cascades with several inputs.

## A limit in bytes

Limits on rows and on compressed bytes let 400 rows of 1 MB stop a peer, and five cases held a million rows in 576 to
1,987 MB. Streaming each of them would need a second implementation of joins and of the cascade, so they share one budget
instead, and are refused as soon as they pass it. The budget adds one pass over each captured image, which was 6% of
the peers' CPU time in `dejima bench large --rows 200000`.

The first version also refused a plain million-row `UPDATE` on PostgreSQL. Its notices are now compressed as they arrive, in
trials and in sessions. A session still keeps a row identifier for each, which is most of its 370 MB. Few wide rows are the worst
case: 95 rows of 1 MB committed with a peak of 538 MB, because the log, the mirror and the feed each encode them.

A parent row's 240,000 changes traveled as one ordinary delta, since only operations made a step large. Its receiver ran
them undivided, in 369 MB. Counting changes too brought that to 123 MB.

## Putbacks of a chunk on PostgreSQL

Microseconds per row at a receiver, for an update, an insert and a delete of four-column rows. The machine was loaded, so
the elapsed times are rough.

| Putbacks | Peer CPU | Elapsed |
|---|---|---|
| One round trip each | 39 to 47 | 82 to 132 |
| Pipelined, which written putbacks use | 40 to 48 | 66 to 75 |
| One statement over a JSON array, for derived putbacks | 26 | 42 to 48 |

Pipelining saves the waits but no CPU time. `executemany` on SQLite made no measurable difference. There, a row takes about 3 µs
to capture, 7 at the origin, 12 at each receiver and 6 to apply. These stages run one after another along the path, so a large
further gain needs receivers that start before their sender has finished.

Seconds per statement of `dejima bench large`, in two alternating pairs of runs on 8 cores with a load average of 7 to 27:

| Run | befe0ab | eb83114 |
|---|---|---|
| SQLite, 200,000 rows | 9.5 to 10.2; 13.8 to 14.6 | 10.1 to 15.9; 13.0 to 22.9 |
| PostgreSQL, 50,000 rows | 9.9 to 13.3; 11.5 to 17.6 | 6.1 to 8.4; 10.9 to 16.9 |

So SQLite became slower. A sampled profile of its peers showed no single cause.

## Peers that work at the same time

Microseconds per row of a three-peer chain's update, with all stages in one process:

| | Statement | Origin's chunks | Each receiver | Each apply |
|---|---:|---:|---:|---:|
| SQLite | 2.7 | 7.9 | 7 to 15 | 3.2 |
| PostgreSQL | 20 | 6 | 39 | 14 |

No function had more than a sixth of the profile, so trimming could not give 3x. Running the stages together could give 2x.

| Option | Verdict |
|---|---|
| Send the real delta as an open stream | Not built. A sender whose chunks turn out to conflict would have to withdraw it. |
| **Chosen:** a speculation outside the attempt | Votes and checksums are unchanged. It is a cache of locked trials, keyed by the chunks' bytes. |
| Offer every chunk early | Breaks P6: a second statement, a trigger or a join can hide or replace what an earlier chunk shows. |
| Name the stream by the attempt | The origin's attempt has only a private number until its trial ends, and that number counts local writes. The priority names it instead. |

The origin's check that no row is written twice costs about 1 µs per row. On SQLite's lane it lengthened the stall of other writes, so it runs beside them.

## Staging on PostgreSQL

Commits apply in timestamp order, so every write waited for the large apply: 4.1 s for 200,000 updated rows. Giving that commit a lead would not help,
because a lead ends at 1.5 s. The rows are now written before the vote, while the peer's locks protect them. A sender stages while its receivers run.
Only the last peer's staging adds to the time, as its apply did.

Seconds per statement of `dejima bench large --rows 200000`, one run each on the same 8 virtual cores:

| | SQLite | PostgreSQL | Longest other write on PostgreSQL |
|---|---|---|---|
| befe0ab | 7.6, 9.1, 7.5 | 28.5, 41.5, 29.4 | 4.6 |
| 96eab02 | 8.0, 8.9, 8.2 | 20.1, 29.5, 20.9 | 4.1 |
| With speculation and staging, under a profiler | 5.1, 5.7, 4.4 | 12.4, 17.7, 11.9 | 0.39 |

The last row has 60 small writes per second in an open loop, to other rows of the same table. The others had 12 to 32, to another table.
The statement, the slowest receiver and the apply remain serial. Staging between the trials of chunks was not built.

## Several chunks at once

With a trial worker, the peer, the worker and the server each waited for the other two. Single runs on 32 cores:

| Change | PostgreSQL, seconds | SQLite, seconds | Median other write on SQLite, ms |
|---|---|---|---|
| One chunk at a time | 14.5, 19.4, 14.0 | 4.4, 4.4, 3.4 | 165 |
| Three at a time | 10.1, 12.2, 7.6 | 4.7, 5.6, 3.9 | 289, and one was refused |

So only peers with workers look ahead. A SQLite peer does the opposite, and ends the event loop's pass after each chunk, which took that median to about 55 ms.

Medians of three runs that alternated with befe0ab, whose benchmark sends fewer small writes:

| | befe0ab | Now | Ratio |
|---|---|---|---|
| PostgreSQL, beside a SQLite run | 38.9, 59.6, 40.8 | 13.8, 16.8, 11.7 | 2.8, 3.5, 3.5 |
| SQLite, beside that PostgreSQL run | 7.1, 9.9, 8.2 | 6.8, 6.9, 5.9 | 1.0, 1.4, 1.4 |
| SQLite alone | 5.9, 6.3, 5.3 | 3.6, 3.7, 2.8 | 1.6, 1.7, 1.9 |

SQLite misses the goal of 3x. Its statement and its apply alone take a third of the remaining time, and other writes wait for each. Their p99 is therefore
about the statement's time: 0.9 s alone, and up to 1.9 s on a busier machine.

The new probes found two other faults. `WHERE id = -1` locked the table. A large write that was coalesced with a small one ran undivided.

## Wide rows

100 rows of 1 MB were an ordinary write, because only rows were counted. They peaked at 664 MB from SQLite and 778 MB from PostgreSQL,
and the first was refused because its receiver seemed unreachable.

| Change | Peak from SQLite | From PostgreSQL |
|---|---:|---:|
| A step above 4 MiB is large; chunks of 512 KiB; equal chunks share memory; the feed does not decode them | 486 | 473 |
| The log and the archive do not copy a large frame; timeouts grow with compressed bytes | 369 | 433 |

Each ordinary step pays for one encoding of its operations.

## The floor of a small write's wait on SQLite

`dejima bench maintenance bulk-update` changes an indexed column of 300,000 rows. SQLite alone, without a peer, took 0.64 s for that statement and 0.89 s to apply the rows one by one, on a busy machine. A page cache of 200 MB in place of 2 MB
made that 0.47 and 0.74 s. On the same machine, with four peers at work, the origin's statement took 2.6 s and an apply 3.1 to 3.4 s. Of the apply, 1.8 s were inside `executemany`, 0.4 s unpacked the operations, and 0.2 s wrote the feed. On 8 cores of its own, the p99 of the small writes was 2.2 s.

So the goal of 1 s is about SQLite's own time, for which its only writer is occupied. No tuning of the peer reaches it. The apply would have to be divided into several database transactions, and direct readers would then see a part of a commit.
