# Receipts

## Problem

A member's only evidence of a ride was an unsigned line in its own feed, which expires after a day. A receipt must verify offline, survive
a crash, a failover and a restore, and cost the main job under 5%.

## Options

These were compared on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where signatures are stored | A file beside the log needs no code in the back ends, but a standby would lack it, and the signer may be gone by then. The table of idempotency results has one retention, and SQLite expires it in insertion order. | A table of the member's database, written by private commits. The log, the mirror, the standbys and a restore then cover it. |
| Where the signer finds the changes | A row per commit adds a statement to each apply at each member. | The commit carries them into its feed entry, which is written anyway. Only committed changes get there. |
| What a signer sends | Only the root: each receiver rebuilds the tree. That needs equal batches at all members, so a member that was suspended for one write of a second could use none of it. | Also the 32-byte digest of each change. Members then need not agree on where a batch ends. |
| How an export finds a transaction | An index row per transaction is 1.5 billion rows in 30 days at a dispatcher. | A hundred attempts of one coordinator share a key, and are compressed together. |
| How a lost batch is noticed | Sequence numbers restart when a signer is resynchronized. | The receiver knows which of its own changes lack a signature, and asks for that second. The same list is the lag. |
| Which process signs | A child process costs about 40 MB at each peer. | The main process, in short slices. |

## Measurements

`production` with 4 apps, 2 dispatchers and 8 fleets at `--scale 0.1`, 1,000 writes/s and round trips of 5 ms, on 32 cores that were 62% busy. Runs of 20 s
alternated without and with `--receipts`, and all verified.

| Version | CPU ms per write: without; with | Standard p99: without; with | Stolen |
|---|---|---|---|
| 24f3e366: slices of 0.5 ms without a pause, and a thread decodes the feed | 16.3, 15.9, 16.7, 16.4; 16.5, 17.0, 17.4, 16.7 | 229, 163, 129, 117; 253, 184, 179, 139 | Up to 7% in the first three runs, and then under 2% |
| 5ca54d97: slices of 0.3 ms with pauses of 2 ms, and the event loop decodes the feed | 17.3, 17.6, 17.2, 16.7; 17.8, 18.2, 17.5, 17.8 | 179, 143, 169, 151; 237, 195, 171, 196 | At most 1.5% |

So receipts cost 3% of the CPU time, but about 20% of the p99, against a goal of 5% for each. They have not run at full size.

At a dispatcher with 500 writes/s in the alliance, receipts were 6.5% of the samples that held the interpreter's lock, or 32 ms per second. A third of that was the thread.

A change takes 200 bytes at a dispatcher, 230 at an app and 250 to 390 at a fleet, with PostgreSQL's indexes and both members' signatures, at 300 writes/s.
A quiet group costs more per change, because each second has its own signature.

## Wrong guesses

- 3% of CPU time looked like 3% of latency. The p99 rose by 10 to 40%.
- The cause looked like the burst of a second's work, and the thread that held the interpreter's lock. Pacing gained nothing that four runs could show. The
  busiest main threads of this set-up are near saturation, where any added work counts several times. A child process for the keeper is the next option.
