# Batches whose changes return to their origin

## Problem

`python -m benchmarks.dispatcher` committed 28 to 57 ordered claims per second, although turns should carry dozens of bookings each. A trace of every
abort showed that no turn with more than one booking ever committed. Each ended as `non_convergent`, and its writes then ran alone.

The dispatcher returns the assignment to the app, so the app executes a second revision. That revision replayed step 0 and ran the SQL of the later steps
again, because they follow step 0's putback. A booking calls `now()`, so the second run retracted the row that had been sent. A generated key does the same.
Interactive transactions left the batch for the same reason. The first guess, slow trials, was wrong: the dispatcher used a quarter of a core.

## Options

| Option | Verdict |
|---|---|
| Pin `now()` for the attempt | Needs rewritten SQL on PostgreSQL, and leaves sequences and `random()`. |
| Run all putbacks after all client steps | Not a serial order of the steps: a later step could miss an assignment. |
| Replay if no putback writes what the whole first trial locked | Fails for the commonest putback, which updates the row that its own step inserted. |
| Replay if no putback writes what a *later* step locked | Chosen. The first trial of a batch keeps one lock set per step. |

If the check fails, the revision runs the SQL again, as before. Table locks count for every step, because PostgreSQL reports what functions read only for a
whole trial.

## Turns for each dispatcher: slower

A statement template enters a queue only if all its writes reach the contended member. The bookings of `production` go to four dispatchers, so they never do, and the
ordered claims of the busiest zone stay a chain of single attempts. Commit e6a45eb routes them to a queue at each neighbor that reports contention, interactive ones too.
On 76 machines, standard p50/p99 in ms, single runs:

| Rate | Without | With |
|---|---|---|
| 700/s | 76/296, 71/155, 58/113 | 72/178 |
| 1,000/s | 93/547 | 103/1,503 |

It did not sustain 1,500/s either, so it was reverted.
