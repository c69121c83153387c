# Power loss with preallocated and recycled log segments

## Problem

The log writer overwrites preallocated and recycled segments (`log-syncs.md`). It had not been tested with a power loss, and a killed
process keeps the page cache, so `dejima history run` cannot detect a missing sync.

## Method

Commit c46e395, on the 76 virtual machines of `full-size.md` with a 2 ms round trip. Two alliances of
`gimlet --scale 0.01 --http-workers 2` ran on the same machines at once: one with a mirror directory on each peer's disk, and one with
`remote_mirrors = true`. Each took an audited load of 1,000/s for 235 s from three other machines. The commands are under
"Checking the promises on several machines" in `docs/benchmarks.md`.

A power loss killed a machine's processes without closing their connections, and dropped its unsynced writes. Its nodes were started
2 s later. A partition lasted 6 s. Each fault also affected the remote mirror on that machine.

| Second | Fault | Machines |
|---|---|---|
| 17 | Power loss | `dispatcher_2` |
| 30 | Power loss | `fleet_1`, the busiest fleet |
| 41 | Power loss | `witness_1` |
| 50 | Power loss | `airport_1` |
| 67, 121, 197 | Power loss | All 76 |
| 97 | Two-way partition | `dispatcher_1` and `witness_2` |
| 150 | One-way partition, outbound | `app_1` and `airport_1` |
| 170 | Power loss | The 4 dispatchers and the airport |

## Results

| Mirror | Committed writes, shared and local | Refused | Feed events | Reads | Stale direct reads | Violations |
|---|---|---|---|---|---|---|
| Directory | 294,857 | 18,872 | 836,123 | 343,288 | 0 | 0 |
| Remote | 289,737 | 24,021 | 773,943 | 338,443 | 0 | 0 |

- After the last power loss, all 76 nodes had logged `ready` 3.8 s after the start command. With remote mirrors, all 149 had after 4.7 s.
- That start logged `log_repaired` 14 times with remote mirrors, and never with directories.
- In each alliance, 35 of the 76 nodes and 14 of the 73 mirrors had recycled a segment by the end. At second 92, `dispatcher_2` was
  writing its fourth segment and had recycled two.

### A replaced machine

After the check, the alliance with remote mirrors was stopped, and the machine of `app_3` and of `app_2`'s mirror was replaced by one with an
empty disk. At the next start, `app_3` restored its log and database from its mirror, and was ready 1.5 s after its first log line.
A second check of the same history against the restored alliance found no violation. No load ran during or after the replacement.

## Limits

- These power losses never tear a 4 KiB block, and any fsync also saves all creations and renames. They cannot detect a missing directory sync.
- The first power loss at all machines took 0.9 s to apply, so it was not simultaneous.
- The nodes' JSON logs were on the same disk and are not synced. Only the lines after the last power loss survived, so earlier recoveries
  are covered by the history alone.
- Clock skew and a full disk were not repeated at this commit.

## Every kind of machine fault at 3,000/s: 10fc982

All 73 peers, their remote mirrors and 3 witnesses ran on 10 virtual machines of 8 cores, with CPython 3.14. An eleventh sent an audited
load of 3,000/s for 270 s to `gimlet --scale 0.01 --http-workers 1`. Each machine had 7 or 8 peers and the mirrors of as many others.
The run was made once. The first limit above applies to it too.

| Second | Fault | Machines of |
|---|---|---|
| 10, 24 | Power loss for 3 s | `dispatcher_2`, then `witness_1` |
| 38, 120 | Power loss for 4 s | All nodes |
| 58 | Two-way partition for 6 s | `witness_2` and `dispatcher_1` |
| 70, 112 | Clock +1 hour, and back | `dispatcher_3` |
| 73 | Clock -90 s until the end | `witness_3` |
| 78 | One-way partition for 6 s, outbound | `witness_1` and `airport_1` |
| 90 | Full disk for 14 s. Seven peers exited with `database or disk is full`. | `dispatcher_1` |
| 142 | Machine destroyed. Its replacement started its nodes on an empty disk at second 198, and they were ready 6 s later. | `witness_2` |

There was no violation and no stale direct read in 865,718 committed writes, 214,507 refused ones, 1,800,733 feed events and 90,217 reads.
While the machine was missing, 52% of shared writes were refused, and 90% once its address answered again with nothing listening.
The cause of that difference was not examined. The fraction was below 0.5% from second 205 on.
