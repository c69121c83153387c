# Leads

## Problem

A commit waits for every undecided attempt with an earlier timestamp. A slow coordinator also answers floor requests slowly, and
cannot raise a floor after its proposal. At befe0ab, on 76 machines, 200 ms on the links of one small fleet raised the standard p50 of
everybody from 47 to about 250 ms, and admission control refused 10 to 14% of the writes.

## Who decides that an attempt is slow

| Signal | Assessment |
|---|---|
| The coordinator's shortest decision time of the last 0.5 s, as first designed | Not built. A small fleet may have no decision in that time. A healthy coordinator whose last writes all needed the slow member would lead its next fast one. |
| The age of a delta on arrival | Not built. It cannot tell a slow link from a late clock. |
| **Round trips of pings** | A dispatcher learns of a slow fleet from any write that needs it. The header passes the estimate on, and the coordinator adds its own from its witnesses. The same table names the member in the status. |

The threshold is relative to the peer's own shortest round trip to a witness. A threshold relative to the usual decision time
would stop leads at a peer whose writes mostly need the slow member. On a network that is slow everywhere, nobody leads.

A pong copies the time of its ping, because a late pong could otherwise answer a newer probe. The pongs of one stall arrive
together, so slow ones must span 0.3 s of arrival time.

A slow disk or trigger does not delay a pong. The pong therefore also has the sender's fastest recent vote time, if that is above 60 ms.
Such a member's coordinator still answers floors at once, so only its neighbors lead.

## Release

A commit is released one usual decision time before its timestamp. Floors put ordinary late attempts slightly into the
future, and without that tolerance they would wait for the clock too. Leads are much longer, so later proposals inherit little.

`model/ordering.pml` has leads and pipelining. Its mutant `IGNORE_PREDECESSOR_TIMESTAMP` is hazard 62.

## Batches and admission

An origin cannot know which writes will reach a slow member two hops away. While under 15% of its attempts do, it coalesces no
shared writes. Above that the member may be overloaded, and batches are what helps it. Commits over a slow link do not count
for the admission limit, and writes whose template was local are exempt from it.

## Recovery after an outage

`retries_prevent_recovery` first failed with the new core too: no write committed 20 to 35 s after the pause. The first turns had up to 192
steps of 10 ms, the host ended each after one second, and the next turn wounded it. Now a host repeats the grant instead, batches start at 32
steps and follow the measured time per step, and a backlog of slow steps is refused after `max_queue_delay_ms`.

The first limit kept the steps' share of a turn under 0.2 s, and estimated the fixed share as the shortest turn. When busy peers made turns
slow, it blamed the steps and shrank to 8. In the `production` profile at 1,500 writes/s, only about 80 hot writes per second then committed. The limit now
reacts only to turns over 0.6 s, and stays at 32 or more.

## Pings

Every peer that waited for a node pinged it again in the tick after each pong. On 76 machines that made pings a visible share of the airport's profile, and in one
simulated run with duplicated packets their number grew without bound. A node that has answered is now left alone for three ticks, and longer under load.

## Admission windows with few commits

On 76 machines at 5f1013c, a slow app made other origins refuse 0.4 to 2% of their writes with `queue_full`. A fleet commits about three writes per window, so two
consecutive windows often held only writes that needed the slow member, and the limit fell to 8. A late window now lasts until it has 16 commits, or 0.5 s.

## The onset of a slow link

On 76 machines, others' p99 was 819 ms with 500 ms at one fleet, and a slow app made others refuse 5% of their writes. I expected leads that expire. The latency model, with the
fault beginning under load, showed instead that only the first two seconds were bad. Modelled p99 of the other standard writes in each second of the fault (healthy: 93 ms):

| Fault | Before | With 1 to 3 |
|---|---|---|
| A fleet, 200 ms | 434, 102, 93, 101 | 190, 115, 92, 95 |
| A fleet, 500 ms | 1,034, 601, 126, 89 | 192, 100, 113, 90 |
| An app, 200 ms | 440 refusals in two seconds, then 217, 140 | 260, 150, 141, 169 |

1. The age of a delta is a sample of its link, if it is over 60 ms. A late clock gives such samples too, but the next pong discards them.
2. A participant seals an attempt whose floor is not granted within the seal timeout. That timeout used to grow with the coordinator's round trip.
3. The share of slow writes counts steps, not attempts. Coalescing had kept that share above the limit at which coalescing stops.
4. A coordinator sends a lead to all voters as a floor, and extends it before it ends. Only the slow member's neighbor knows of the link.

A lead after a single old delta failed the test that a stall starts none, and was removed. The three changes were not measured one by one.
