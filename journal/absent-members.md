# Claims that avoid absent members

## Problem

On the `production` profile, one stopped fleet with 4.6% of the vehicles made 85% of all bookings fail within 90 s. A refusal leaves no
lock, so the next claim of that zone takes the same vehicle, and each zone stops once such a vehicle is first.

## What a claim with SKIP LOCKED skips

| Option | Verdict |
|---|---|
| The keys of the rows for which a write failed | Kept, because it also covers members further away and computed keys. Alone, it failed the first booking behind 500 consecutive vehicles: each row costs one attempt. |
| **Also every row that a view of the absent member's group shows under the row's own key** | Chosen. One failure is enough for any number of rows. |
| Skip the rows of every unreachable neighbor, without a failure | Not built. An app that sees all vehicles would exclude them all, although a booking may not need it. |

The filter is a scalar subquery per candidate row. If it leaves too few rows, the claim first drops the keys, and then all filters. The
last form takes an absent member's row, so the write is `unavailable` without any special case. The middle form exists because a key may
be listed for a partner fleet that only one ride in five needs.

The coordinator decides about a retry, but only the claiming peer knows whether one can help. Asking after the abort would delay every
refusal by a round trip. So the claiming peer sets `Header.retry_limit`, which travels on with its deltas and returns in every vote: a later
member's refusal usually arrives before the claiming peer's own vote, which waits for a sync.

## The table dejima_absent_member

| Option | Verdict |
|---|---|
| A managed table, changed by ordinary local writes | Not built. Each outage would add commits and feed events at every neighbor, and the image of a newly managed table expires the feed cursors of an upgraded peer. |
| A parameter that replaces the table in a rule's SQL | Not built. Triggers and queries could not read it. |
| **An internal table outside the log, with one lock key** | Chosen. Only peers whose rules name it take the lock, and only they add an empty commit that makes running trials stale. |

## Measurements

Eight fleets, two dispatchers at 30 bookings/s each, PostgreSQL, and the smallest fleet stopped. Failed bookings:

| Claim | 0 to 10 s | 80 to 90 s |
|---|---|---|
| `SKIP LOCKED`, before | 36% | 85% |
| `SKIP LOCKED` | 0% | 0% |
| Ordered, without the table | 30% | 85% |
| Ordered, with the table for the vehicle only | 9% | Not run; 9% from 10 to 20 s |

The last putback still chooses the partner fleet without the table, which is probably the cause of the rest.

One client, four peers, and a paused fleet whose vehicles all precede the others. One run each, with the median of 40 bookings in ms:

| Dispatcher | Absent vehicles | `SKIP LOCKED`, before and after the pause | Ordered with the table |
|---|---|---|---|
| SQLite | 2,000 | 6.8, 6.9 | 5.2, 5.3 |
| SQLite | 20,000 | 5.6, 13.8 | 5.4, 7.4 |
| PostgreSQL | 2,000 | 6.7, 11.4 | 9.1, 10.3 |
| PostgreSQL | 20,000 | 10.3, 35.3 | 10.3, 18.8 |

The booking that found the pause committed after 738 to 790 ms, of which 600 are `unreachable_timeout_ms`. The later cost is the scan past
the absent rows, about 1.3 µs each on PostgreSQL.

Without faults, a simulated booking over three peers makes 8,829 calls of the product's functions instead of 8,816, and sends the same
messages. An ordered one makes 8,965 instead of 8,957, and 8,973 if it reads the table.

## Wrong guesses

- **One retry is enough for an ordered claim.** In a simulated burst, 14 to 53 of 120 bookings failed. I blamed stale trials, and then
  the coordinator finding the outage first; fixing those changed almost nothing. The cause was a write that yields its locks: it was refused
  on another path, which ignored the limit. With that path fixed, up to 3 failed, and with three retries none.
- **An empty commit makes a trial stale.** An ordered claim is rebased on the operations of a conflicting commit, and an empty one has none.
  The commit therefore has an empty configuration, which rules that out.
- **A trial that has missed a row of the table is stale, so it needs no retry.** Only the main process knows that. A worker refuses a write that needs an
  unreachable member before it asks, so a booking failed if the table was written during its trial. The limit now follows from the rows before the trial.
- **Writing the table at the first tick is harmless.** The extra job shifted the simulator's random delays, and with them two tests of
  exact schedules. It now runs with the installation, before the first event.
