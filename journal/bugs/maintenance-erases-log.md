# `resynchronize` and `uninstall` erased the last copy of commits

Found by independent testers (models), operator tools and membership.

## Symptoms

- A restored dump lacked an offline column change. `resynchronize` erased the complete log of an unfenced peer.
- `uninstall` on an empty PostgreSQL database erased the log and the mirror.
- Both commands erased an undecided vote whose write had committed at the partner, so its private half was lost.
- A disk loss between `resynchronize` and the next start left a mirror with an old snapshot and no log.

## Cause

Both commands inferred from an exception, or from its absence, that the log was expendable. Neither looked at the votes.

## Fix

`storage/coverage.py` compares the database with each intact copy of the log, the standbys' included.

| The database | `resynchronize` | `uninstall` |
|---|---|---|
| Has every commit | Continues | Erases |
| Precedes the oldest retained record | Continues, as the manual prescribes | Removes its objects and keeps the log |
| Is empty or has another history | Refuses | The same |
| Could take the log after a correction | Refuses | Refuses, because a replay needs the peer's tables |

Both refuse an undecided vote, except that a fenced peer may resynchronize: it can never learn the outcome. Carrying the votes into the
new log was rejected, because the witnesses void the revisions of earlier boots. `resynchronize` stores a snapshot in the mirror before
it replaces either log, and writes the new log to both.

## Cost

A member without any backup, or an evicted one with a vote, needs the new option `--discard-log`. Repeating `uninstall` no longer
erases a kept log. `resynchronize` copies a SQLite database to the mirror.

Tests: `tests/operations/test_last_copies.py`.
