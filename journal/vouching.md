# Who vouches for a starting peer

## Problem

- After 2 s without witnesses, a peer served whatever its disk held.
- A witness that was rolled back together with a peer approved that peer before its own recovery, and the late refusal of
  another witness was ignored. Acknowledged shared writes were lost.
- Witnesses knew nothing of private writes, yet the positions that they did store counted them.

## What other nodes store

| Option | Verdict |
|---|---|
| A timestamp, sent after each private write | A witness can count writes that are more than a second apart. |
| A timestamp, logged and sent periodically | An idle peer syncs its log forever, and any restored snapshot is fenced although nothing was lost. |
| **Chosen:** the position, encrypted with a key in the peer's log, behind a clear (boot, time) prefix | Others keep the latest by comparing bytes, and learn only a time. The check stays the exact one of `model/fencing.pml`. |

Every peer sends it each 0.4 s, idle or not, to its witnesses and to one neighbor. A witness syncs these at most five times
a second, and a neighbor with its own heartbeat. It cannot compare, so a registration takes a second round trip: the witness returns its position, and approves
once the peer has checked it. Approving at once would record the boot of an old copy, and the current disk would be fenced when it
was found later.

## Who may vouch

Only recovered witnesses count. If all nodes restart and one witness stays down, none recovers, so there are two fallbacks.
Both wait 2 s, because they know less than the witnesses.

- A mirror process counts if it was not behind and the log's previous boot was vouched for. Without the second condition,
  an old peer could rebuild an empty mirror and be vouched for by it after a restart.
- Neighbors return the last 16 commits of each common group. The first design compared one timestamp, but a killed peer
  has usually prepared a commit that its neighbor has applied, and would never have started. It now serves once it has
  applied those. A neighbor's list never fences, because a joiner lacks commits legitimately.

A peer keeps asking each witness until it has answered as recovered, and again after each of its restarts. It also keeps the
revision ranges that its last 64 boots lacked, so a second restart no longer hides the commit of a lost vote.

The commit of a lost vote itself remains possible in two schedules: see [bugs/witness-forgets-voided-vote.md](bugs/witness-forgets-voided-vote.md).

## Idempotency keys

A resynchronized origin had the rows of a write but not its key, so a retry applied it twice.

| Option | Verdict |
|---|---|
| A result row per key at a neighbor | One more indexed insert per write at the busiest members, and a table scan to return them. |
| The origin asks its neighbors about each unknown key | For a day, keyed writes would need every neighbor. |
| **Chosen:** 20 bytes travel with the delta. The neighbor logs them with its vote, and stores each 128 as one numbered result | The existing expiry applies, and a resynchronization reads the blocks by number. |

The secret derives from the node's private key, because the systemd unit cannot write to the configuration and an upgrade
should need no step. Keeping it at the witnesses was simpler, but a member that runs a witness could then test guessed keys.

## Cost

These are counts from the code, not timings. Per shared write: one BLAKE2 call per confirmation, two per keyed write at the origin, 20 bytes per delta, and the group names
in each prepare record. No message, sync or round trip is added to a write. A neighbor makes one local commit per 128 keys.
