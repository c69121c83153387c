# One pool of workers, and their connections to other nodes

## Problem

A peer had two kinds of worker, each with its own channel, supervisor and attachment to the database. Their numbers were fixed by the cores per node, so
under `cluster up` a saturated dispatcher got none while most of the machine was idle. Workers that evaluate attempts ([attempt-workers.md](attempt-workers.md))
also need to exchange messages with other nodes without the main process decrypting and routing each frame.

## One pool

Every worker is now the same program, with the same channel, watchdog and attached adapter. Its index selects the parts that it starts: the client ports, or trials and attempts.

| Question | Choice | Why |
|---|---|---|
| One process for ports and trials? | No | Clients' writes stay in the main process, so sharing saves no hop. A long query or a large request would delay trials, and a failed trial would close client connections. |
| A reconfiguration | The worker attaches again | A trial worker used to be killed. The SQL port's workers already had to survive one. |
| A worker that starts under load | It compiles, runs `analyze_shares`, and only then gets work | See the wrong guesses. |
| When to add one | 60% of a core for 2 s, 100 commits a second, and 1.5 idle cores | Workers cost CPU time, and on a saturated machine they lowered the rate ([trial-worker.md](trial-worker.md)). |

## Connections

| Option | Verdict |
|---|---|
| Every worker connects to every neighbor, as in the prototype | Not built. With 1,000 members that is thousands of handshakes and sockets per peer, and each worker would need queues, failure detection, gossip and the search for a primary. |
| `SO_REUSEPORT` with a listener in each worker | Not built. The kernel chooses the listener, so a sender cannot reach a slot's owner. |
| A port for each worker | Not built. Members would have to open and publish more addresses. |
| **The main processes keep their connection, and a worker's own ones are only a shortcut** | Chosen |

A worker that has relayed five frames to a node within a second connects to that node's ordinary address and sends one byte, a slot. The main process there passes the socket
to the slot's owner. Both ends announce their slots, and each frame takes the connection whose other end owns its slot. So a missing, refused or broken direct connection costs two hops and
nothing else, and a node without workers needs no setting.

| Concern | How it is met |
|---|---|
| Revocation, and a replaced primary | The main process publishes credentials and epochs as urgent messages. A worker holds incoming frames, and relays outgoing ones, until it has handled them all. |
| A raised protocol level | Only the main process verifies and stores it. A worker holds the frames of a connection whose level is higher than its own. |
| A primary's refusals | They need a confirmed epoch, so they go through the main process. |
| A killed worker's socket | The sender repeats the frames since 0.1 s before that worker's last one. Without that, the test of a killed worker took 12.3 s instead of 2.7 s, waiting for a vote's deadline. |
| Votes for an attempt that a main process coordinates | The main process has a slot of its own. Otherwise a worker there would receive and forward each vote. |

