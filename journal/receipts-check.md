# An independent check of receipts

## Method

- In the simulator, a temporary plugin gave every table receipts, and compared what each pair of members would sign after each of about 1,500 protocol tests.
  A second run made every transaction of the tests on cascades large. That found the first bug, which no test of receipts reached.
- On real processes, a script read each member's stored rows, exported the receipt of each transaction for each voter, and verified a sample.

## Bugs

| Bug | Cause | Fix |
|---|---|---|
| A member signed no amended row of a large transaction | A large step's changes come from the deltas, which hold one version of a row per round, under no table's name. | Only the last round counts (6843ab46). |
| An export could return a part of a large transaction as the whole | The changes are stored 1 MiB at a time. The progress was also not stored if the last row had just filled such a part. | Each entry has its commit's position, which the stored progress must have reached (6843ab46). |
| A member that restarted right after it had left, or had turned receipts off, never signed its last commits | The end position was only in memory. | A request or an export makes it sign up to its current position (6843ab46). A read at each start would cost peers without receipts. |
| A forged value verified if the true one followed under the same key | The decoder keeps the last value. | A repeated key is refused. |

Wrong guesses: amended versions are never packed (a large step packs them again for its next group), and a long outage or `feed_retention_seconds = 1`
expires commits before they are signed (retention counts only the time of a ready peer, and 10 s of load lost none).

## What held

| Case | Result |
|---|---|
| `production` with 9 members, a hot zone and `--receipts`, for 25 s | 43,700 receipts, none missing and no lag. Each old row equaled the previous new row. About a quarter came from batches. |
| 300 concurrent updates of one row with `delegate`, on SQLite, and on PostgreSQL with workers | Each reply's id had its own change. |
| Ten column types and key updates, within and between the two databases | Equal digests |
| 100,000 rows in a cycle of three | All rows at each member |
| Three failovers, a suspension, a join, a new column, and the rotation of keys and of the authority, all under load | No receipt missing |
| A resynchronization, data of b4dd146, `uninstall` and the erasure deadline | As documented |
| 36 variants of a receipt file | 13 verified. The others alter a signed text or the format, and were refused with their cause. |

| Rows of the transaction | Seconds until another member exports it, on busy cores |
|---|---|
| 1 | 0.5 to 1.4 |
| 10,000 | 0.6 to 1.3 |
| 100,000 | 2.4 to 5.9, and up to 10 in the cycle |

## Left as it is

A member that stops within a second of a commit signs it at its next start. If it is evicted instead, its lag stays in the status for an hour.
