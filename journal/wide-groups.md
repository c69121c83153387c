# A group of 1,032 members

## Problem

`--fleets 1000 --apps 32 --dispatchers 16` puts all apps and fleets into one tariff group. The only earlier run of that size had 68 separate regions.
I expected the CPU time of one write to be the limit. It was not: **anything that every member does to one node, or to all others, collapses.** The simulator
shows none of this, because its messages cost no time. Reading the code found the quadratic loops, and 1,049 SQLite peers on 16 cores found the rest.

## Quadratic work, found by reading

These were changed before the first run, so they have counts and no times.

| Where | Before | Now |
|---|---|---|
| A search of the groups, for routes, release orders and timelines | A million list entries, and a copy of all 3,514 groups for each search | Each group once, from a cached index, and only until a target is found |
| The center of a hot row's groups | That search from each member | From one member for each set of groups |
| A vote | A scan of the members for its sender, and another for its checksum | A set, and one scan after the last vote |
| Groups in a fleet's launch file | All 3,514, since every peer is two hops away | About 320. The search does not continue through a wide group. |
| A first start | The first member sent all others an offer for each new arrival | One round in 1.5 s |
| Heartbeats | All to the first neighbor by name: 2,600 a second | To a neighbor in a narrow group |
| An admission limit | To 1,031 members, each with a handshake | To the members of narrow groups |

## Storms, found by running

| Run | Symptom | Cause | Change |
|---|---|---|---|
| 1 | No start after 100 s, and 92,000 failed connections | The witnesses were slow, so each new peer asked all 1,031 neighbors to vouch, which slowed the witnesses further | A first version only waited 20 s instead of 2, and collapsed 20 s later. Now a new peer asks four, and a restarted one four at a time. |
| 2 | No start after 140 s, with 850 connections at each app | Each status request pinged all members, and `cluster up` polls every peer | It pings two members of a wide group |
| 3 | Ready after 160 s. An idle fleet took 0.15% of a core and 32 MB of proportional memory. | | |
| 3, after a restart of an app | 19 tariff changes in a row were refused in 33 s | Each member pinged the slow app ten times a second, which kept it slow. Each longer lead also went to all voters: 3,700 floors for one write. | No watching of distant nodes, a ping in 2 s, and floors only on request |

A lead replaces the floor requests that every busy member would send. Timeouts that count from the latest new voter let a write wait for its handshakes.

## Result

On [84 machines](time-table-members.md), an idle alliance commits a tariff change in 0.32 to 0.97 s, with up to eight at once. **An app's first one takes 2.2 to 3.4 s**, because it opens 1,031
connections, one every 2 ms. In one of two rounds of such first changes, five apps then had their second refused, with a fleet wrongly unreachable. I did not find the cause. A
ping that something waits for is repeated after 0.1 s again since then.

## Options not taken

| Option | Reason |
|---|---|
| Connect before the first write | Nothing says which members will write, and all pairs are 530,000 connections |
| A tree of relays | It takes the 4,100 frames off the coordinator, but a member would vouch for the votes of others |
| A digest in place of the 10 kB of member names in each vote | Decrypting and decoding were 11% of the coordinator's samples, and the system calls of sending 39%. It needs a protocol level. |

`dejima verify` starts a scanner process at every member at once. On one machine that doubled the memory, to over 60 GB. So a restarted member compares with four others, and only the first member with all.
With 130 peers, a harmless outside commit started five scanners, and a changed row was found within 3.3 s.

**Still quadratic:** the offers of a change without a subject. After that row had stopped the group, each of the 130 members had a connection to every other. It needs the hub that a join by standing consent has.

**A safeguard that was narrowed, and restored.** At first a mirror process vouched 0.3 s after the first four requests. With those four members and a witness majority down, a peer that was rolled back
together with its mirror then served its old state, although other members could have contradicted it. Now the mirror counts only after every member was asked, at the same pace. That adds 45 ms per member to a start
without witnesses, by the constants, and nothing to any other start. A comparison with four members stays: a copy that differs from the rest of the group differs from theirs.
