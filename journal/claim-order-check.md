# Verifying ordered claims, and loading one zone

## Problem

The verification showed that no vehicle had two riders, but not that a dispatcher took the one that had waited longest. Batching claims could
break exactly that.

## Options for the check

| Option | Result |
|---|---|
| Replay the dispatcher's audit log in the order of its ids | Rejected. Nothing promises that sequence values follow the serial order of transactions on different rows, so a correct peer could fail. |
| Search the interleavings | Rejected. Exponential in the open writes. |
| Treat a zone as a priority queue, and intersect intervals | Chosen. One pass over the vehicles' free periods per shard, in the order of their keys. |

The audit log gives only each vehicle's own states. The clients' times bound when each change took effect. A claim is wrong if vehicles with
lower keys are certainly free throughout its interval. A write of another generator process has unknown bounds, so the check needs no synchronized
clocks, and finds fewer violations with more processes. It cannot see the vehicle that a rejected claim picked.

A dispatcher whose rule orders by `vehicle_id` instead fails the verification, and a test keeps that so.

## The hot zone's load

- A second instance of the usual ride stream would turn its arrivals into bookings whenever rides stall, up to 3.8 times the requested rate.
  Bookings and later steps are therefore separate streams, and a step's arrival is dropped if no ride is due.
- Giving the hot rides their own vehicles would lower the usual bookings of that zone. Both kinds draw on one count of spare vehicles.
- More rejections could have come from a new rule. That changes the data, and `bench load` runs on existing data. Riders name the destination that
  the zone's largest fleet bars instead. A request for 10% gave 51 rejections in 501 bookings.

Before any work on batches, 500 claims/s at 5 ms had 81% of them refused with `queue_full`, while the dispatcher's main thread was 94% busy.
