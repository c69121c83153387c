# Round trips on one machine

## Problem

On loopback a hop costs about 0.1 ms, so a lock that is held over seven hops looks free. The ordered claims collapsed only on 76 machines
that were 5 ms apart. A kernel without netem cannot delay packets.

## Options

| Option | Result |
|---|---|
| A delay in the nodes' own transport | Not built. Its timers would count as the product's CPU time, and would run late exactly when a node is busy. |
| The fault proxy as it was: asyncio streams, two tasks and a queue per direction | Not measured. uvloop rounds timers to 1 ms, which is 40% of a hop of 2.5 ms, and the proxy could not see how long data had waited in its socket. |
| The same proxy on epoll, with `select` for timeouts in microseconds and `SO_TIMESTAMPNS` for the time of arrival | Chosen. It replaces the asyncio version for faults too. |

## Measurements

All with `--round-trip-ms 5` on 8 cores. Lateness is the time from a chunk's due time to its `send`.

| Run | Cores busy | Lateness p50, p99 | Proxy's CPU time |
|---|---|---|---|
| `chain --clients 1` | 8% | 0.11, 0.15 ms | 0.06 cores |
| `gimlet`, 76 nodes, 200/s | 59% | 0.10, 3.3 ms | 85 µs per chunk, 16% of the nodes' |
| `gimlet`, 76 nodes, 1,000/s | 99.7% | 22, 121 ms | 18 µs per chunk, 9% of the nodes' |

At a low rate, each chunk wakes its process twice: to read it and to send it. Reading only when a timer is due would save one
wakeup. It was not built, because TCP merges the segments that wait in a socket and keeps only the last timestamp, which would
hide a delay from the lateness.

On a saturated machine the proxy waits for a core as the nodes do, so each hop is scheduled twice. The report prints the lateness
so that such a run is not mistaken for one with 5 ms.
