# Scaling to 1,000 machines

## Method

Commit 2470020, Python 3.11, SQLite, `gimlet --scale 0.01` with default settings: fsync, TLS, and a mirror directory
on the peer's own disk. The audited runs and those on 1,000 machines also had the change to `tools/verify.py` described below.
The commands are under "Many regions" in `docs/benchmarks.md`.

Each machine is a one-core VM with 4 GiB. The least round trip is 2 ms, traffic passes through tunnels that use the
machine's core, and processors differ by up to a factor of 2. A region has one machine for its load generator, which
is counted, and 13 or 14 for its 73 peers and 3 witnesses. Each row is one verified run of 30 s after an 80 s warm-up
on a new cluster, except the last, which followed the row above it after a 5 s warm-up.

| Machines | Regions | Peers | Offered per region | Commits/s | Per machine | Standard p50, p99 (ms) | Hot p50, p99 (ms) |
|---|---|---|---|---|---|---|---|
| 15 | 1 | 73 | 300/s | 301 | 20.1 | 32, 77 | 64, 135 |
| 100 | 7 | 511 | 300/s | 2,097 | 21.0 | 46, 190 | 105, 412 |
| 1,000 | 68 | 4,964 | 300/s | 20,326 | 20.3 | 39, 135 | 81, 293 |
| 1,000 | 68 | 4,964 | 250/s | 16,921 | 16.9 | 34, 118 | 67, 261 |

No measured operation timed out or was refused without cause. At 300/s a write cost 19.6, 18.9 and 18.9 frames sent by peers at
the three sizes.

**100,000 commits/s with p99 under 100 ms is missed by a factor of five in rate**, and no run on 1,000 machines had a p99
under 100 ms. The limit is CPU time within a region: at 300/s the median machine was 69% busy and the busiest 99%.

**Commits per machine are 101% of those at 15 machines, at the same offered rate per region.** This shows that the
large cluster keeps up, not that its capacity is equal: at equal p99 the ratio is below 84%, and was not measured.
The regions' standard p99 ranged from 82 to 277 ms at 300/s, with a median of 117 ms on 14 server machines and 140 ms on 13.
At 250/s, 38 of 68 regions were under 100 ms. A single region also has no roaming bookings.

The rate came from shorter runs on 15 machines:

| Offered | Standard p99 (ms) | Hot p99 (ms) |
|---|---|---|
| 100/s | 67 | 96 |
| 150/s | 55 | 112 |
| 200/s | 283 (first load of a cluster), 63, 61 | 548, 110, 92 |
| 300/s | 210 (first load of a cluster), 105, 69 | 548, 206, 115 |
| 400/s | 1,110, with a generator lag p99 of 91 ms | 1,290 |

Both first loads had one tariff change of over 600 ms, against about 100 ms later. The probable cause is the TLS
handshakes of an app's first 68-member transaction, hence the long warm-up.

## Power loss

An audited load of 300/s per region ran on a new cluster. About 30 s into it, a random 2% of the machines lost power
and their unsynced writes, and their nodes were restarted within 10 s. On 1,000 machines these held 88 fleets, 14 apps,
5 dispatchers, 3 airports and 2 witnesses.

| Machines | Load | Committed writes, shared and local | Refused as unreachable or timed out | Feed events | Reads | Violations |
|---|---|---|---|---|---|---|
| 100 | 65 s | 175,573 | 6,423 | 538,084 | 123,413 | 0 |
| 1,000 | 80 s | 2,148,045 | 24,420 | 7,124,463 | 1,693,088 | 0 |

The larger check searched the files of all 5,168 nodes for private markers, and ordered 59,677 commits across regions.

## Decisions

- **A node keeps only its nearest groups.** Keeping only its own would break delegation, which needs shortest paths to
  a queue host. It still has every node's name, witness set and address, because any peer may coordinate a cascade that
  reaches it. With 68 regions an idle fleet or app has 54 to 56 MB resident, and a witness 31 MB.
- **`cluster place` caches the validated alliance.** alliance.toml has 8.8 MB at 68 regions. Generation takes 6 s,
  placement with certificates 9 s, and `cluster up --host --no-wait` about 1 s of CPU time.
- **Each region is verified and checked on its load host.** Checking only each region's own commit order would miss a
  cycle through several regions, and sending all orders to one host grows with every commit. A region instead reduces
  its order to the commits that it shares with others, preserving reachability. The 68 verdicts total 27 MB, and the merged
  one was ready 52 s after the load ended.
- **Groups that span regions are verified separately.** A member serves one verification at a time. At first a
  dispatcher's verification held the previous region's apps while it waited for its own, so the regions ran one after
  another: after 125 s only 3 of 7 had finished. Now 68 regions take about 30 s.

## Repetition on CPython 3.14

Commit 965c93e on 100 one-core machines. They ran one alliance of 7 regions, or six independent ones of 15 machines each.
Loads lasted 12 to 15 s, and all were verified. The table has the median and range of the regions' p99s in ms. The reports
of six load hosts were not retrieved, so merged percentiles and commit rates are unknown. Each server also held up to two idle clusters.

| Machines | Placement | Offered per region | Per machine | Standard p99 | Hot p99 | Median, busiest machine |
|---|---|---|---|---|---|---|
| 15 | Current | 300/s | 20 | 104 (86 to 161) | 277 (243 to 404) | 46%, 81% |
| 15 | Current | 450/s | 30 | 280 (180 to 402) | 278 (253 to 596) | 57%, 95% |
| 15 | Weighted | 300/s | 20 | 107 (65 to 270) | 341 (123 to 785) | 48%, 74% |
| 15 | Weighted | 450/s | 30 | 193 (127 to 354) | 304 (206 to 413) | 57%, 93% |
| 15 | Weighted | 600/s | 40 | 1,308 (739 to 3,441) | 1,243 (538 to 3,402) | 65%, 93% |
| 100 | Weighted | 150/s | 10.5 | 53 (51 to 60) | 93 (76 to 133) | 34%, 64% |
| 100 | Weighted | 300/s | 21 | 96 (67 to 243) | 169 (108 to 436) | 47%, 88% |
| 100 | Weighted | 450/s | 31.5 | 376 (174 to 904) | 392 (262 to 906) | 61%, 96% |

The loads of 300/s were each cluster's first, after a warm-up of only 15 s. Steal time reached 21% on some machines, and the
nodes' own CPU time was about half of a machine's busy time.

`bench inventory` underestimates the airport, which coordinates delegated writes: 391 units, against 959 to 1,120 measured
in three runs. Its machine was the busiest in all six alliances at 300/s. "Weighted" multiplies its cost by 2.8. That
lowered the standard p99 in five of six alliances at 450/s, but only in two at 300/s, and not the hot p99. It was not kept.
