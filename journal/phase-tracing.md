# Showing what a write waits for

## Problem

The first time table had only the origin's four phases, in buckets that were up to 2.5 times apart. It showed that `decide` took seconds,
but not at which member or why. It could only guess that `apply` waited for the commit order. CPU times came from scripts outside the benchmark.

## Options

| Option | Result |
|---|---|
| Finer Prometheus histograms | Not built. About 70 histograms of 50 buckets would be encoded on the event loop during the measurement. |
| Durations in the votes, collected by the coordinator | Not built. A member's lock waits can show its private writes to others. |
| Each peer traces every attempt | 12.2 µs per attempt and peer |
| Each peer traces one attempt in seven, and serves sparse JSON | Chosen. 0.13 µs for the others, so 1.9 µs on average. A response with 11,550 buckets is encoded in 0.25 ms. |

The figures are from a microbenchmark of one attempt's calls, on CPython 3.11. The origin's finer phases add 1.6 µs per write. A write with 3.3
participants therefore pays about 8 µs, against 9.5 ms or more in the main processes. That is below the noise of a whole run, so no such comparison was made.

The sample is chosen by the attempt's priority, so all members trace the same attempts. A p99 needs about 700 attempts per role and group to rest on more than one sample.

## A first result

`production` with 2 apps, 2 dispatchers and 4 fleets at 150/s, 5 ms apart, on a shared machine. At the apps, `order` had a p99 of 21 ms and the
database's `apply` one of 7 ms, among 42 traced attempts. That supports the guess about the commit order.

## Limits

A participant's `members` does not tell waiting for a delta from waiting for the decision. The statements of an interactive transaction before
its `COMMIT`, and the wait for a turn of a contention queue, precede the attempt. The latter appears in the origin's `queue`. Witnesses record nothing.
