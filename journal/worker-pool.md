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

## Results

`production` with 4 apps, 2 dispatchers and 8 fleets at `--scale 0.1` on one machine of 32 cores, for 10 s. Workers followed the load. Latencies are p50/p99 in ms.

The first version of attempts in workers (580d6b74) gave every worker attempts, at 1,200 writes/s. Three alternating pairs, all verified, with 0 to 4% stolen time:

| Workers run | Standard | Hot | Dispatchers' CPU ms per write: main thread, workers | Apps' |
|---|---|---|---|---|
| Trials | 65/200, 52/176, 59/206 | 98/239, 74/272, 87/238 | 1.21, 1.11 | 2.31, 0.98 |
| Attempts | 103/454, 110/490, 87/432 | 242/532, 233/459, 228/534 | 0.95, 2.17 | 2.18, 1.52 |

That loss led to `attempt_placement = "auto"`, which leaves apps, fleets and any peer below 70% alone. The changes to the protocol are in [attempt-workers.md](attempt-workers.md), with the gain at saturation.

The second comparison (6ab0dc8d) ran at 1,300 writes/s on a machine with so much stolen time that every variant was overloaded. All of its finished runs verified. It ranks nothing with certainty.

| Workers | Committed/s; standard p50; stolen time, for each run |
|---|---|
| None | 146; failed; 61%. 912; 2,555; 28%. 1,236; 118; 2% |
| Trials | 460; failed; 51%. 1,090; 897; 20%. 1,307; 333; 9% |
| Trials, and attempts by load | 1,023; 667; 22% (none was delegated). 1,306; 319; 16%. 1,312; 377; 10% |
| Trials, and a port worker by load | Timed out. 1,271; 224; 18%. 1,313; 190; 8% |

So the gains of following the load, of the added port worker, of `analyze_shares` and of the limit on a cold worker's jobs have **not** been measured by themselves on a quiet machine.

### At full size

On 76 machines at 3,000 writes/s (c11179bb), the standard p50/p99 was 137/495 with `"auto"` and 147/1,320 with `"main"`, where the skeleton had 79/257 and 73/194. The dispatchers' main threads
were 67 to 77% and 69 to 89% busy. That is one run of each. In another run with `"auto"`, an app had 37% of its time stolen, and 14% of the hot writes were refused.
Together with the gain at saturation, this made `"auto"` the default.

### Faults

All with attempts in one to three workers at five of eight `production` peers.

| Run | Result |
|---|---|
| `history run --kind kill-worker`, 30 faults, 3,769 commits | No violation |
| `history run --kind pause-worker`, 40 faults, 6,136 commits | No violation |
| 900 writes/s and a hot zone on 16 saturated cores, 16 workers killed or paused, 49,703 commits | The final state verified. The checker reported only P4, for 1,245 writes. The 20 that it listed had found no free connection in the generator's SQL pool. |
| The same at 1,500/s, 13 faults, 56,892 commits | **Did not verify.** The generator gave up 60 s after the load, with 64 clean-up writes in flight that it had sent in the last 0.3 s. The mismatches that were inspected are commits of those writes, and so are all 11 commits without an acknowledgement. |

`history run` itself cannot test a lasting overload: after each round it demands a series of writes without refusals. The overloaded runs used `bench load --audit` and `history check`,
with one recorded fault over their whole length, which excuses refusals by peers. The prototype's three mismatches may have had the same cause as the last row, since its stubs also stopped waiting.

## No applier, and nothing to gain in `runtime/`

Shares of the CPU-time samples of a main thread with one trial worker, at 400 writes/s (2,987 and 4,625 samples):

| Piece | Dispatcher | App |
|---|---|---|
| The protocol: polls, results and messages | 35% | 34% |
| TLS, framing and sockets | 15% | 15% |
| The log: encoding, writes and syncs | 10% | 9% |
| Applies | 10% | 9% |
| Trial jobs to and from workers; of that, mostly pickle | 10%; 5% | 11%; 6% |
| Requests of the client ports' worker | | 7% |
| Trials that stay in the process | 5% | 1% |

An applier would replace those 10% by one more exchange between processes, which would cost an estimated half of that, so it was not built. No function of `runtime/` has more than 3.5% by itself, and that one is the system call that sends.

## Wrong guesses

- **A worker that has compiled is ready.** Its first five jobs took 20 to 50 ms each on an idle machine, for statements, plans and the caches of new connections. It also looked the least busy,
  so it got every job. It now gets one at a time for its first 32.
- **The stripes need no change.** They rotated every 50 ms, which assumes that a worker sees the whole lock table. With attempts it sees only its own, and one overloaded run had 2,048 lock waits
  and 1,476 moves in 13,035 commits. With a rotation of 1 s, three runs at a higher rate had at most 10 and 7 in about 9,200.

## What is left

- A worker that starts while attempts are delegated gets its slots at once, with cold plans and connections. Only trial jobs are limited.
- Clients' writes stay in the main process, so `fleet_1` and the apps gain nothing from attempts in workers. They are the next limit.
- Trial jobs remain beside attempts, because those writes and large transactions need them. So no kind of work was deleted, only the second pool.
- A peer has at most three trial workers. `sent_frames` omits the frames of direct connections.
- Revocation and a raised level are tested on direct connections within one process, not with real workers.
- Only a CPU quota of cgroup v2 is read, and idle cores are those of the machine, not of the quota.
