# How soon a dispatcher's writes resume

`python -m benchmarks.dispatcher_failure --rate 200`, on 8 cores for all 44 or 46 nodes, with CPython 3.11. The dispatcher has 81 shares, about as many as at full size.

## With standbys

The first commit came 0.63 and 0.79 s after the loss, but the writes that had waited ended only at 1.5 and 1.8 s. The first guess was that their deltas were lost and
waited for the vote timeout. That was wrong: the transport resends them. A profile of the promoted standby showed 0.7 s of analyses that run at the first write of each share,
and that parse its view and its putback again. A standby now runs them when it compiles its rules.

| | Last arrival that was refused or took over 0.5 s, after the loss | p99 of the other writes, before and during, ms |
|---|---|---|
| Before | 1.13, 1.50 s | 56 and 123; 43 and 1,127 |
| After | 0.48, 0.31, 0.48 s | 35 and 86; 22 and 54; 24 and 69 |

The 1,127 ms were the client's: the waiting writes held all SQL connections of one fleet. The second row omits such waits. The goal of 1.5x for the other writes is still
missed. Each p99 is that of about 300 writes, and the promotion and its backlog share their 8 cores. In three later failovers, none of them took over 45 ms while the primary was silent. The slow ones arrived
0.4 to 1.3 s after the loss, during the promotion and its backlog, and included local writes. So they wait for the shared cores or disk, and not for the commit order. It was not measured on separate machines.

## Without standbys

The first commit came 2.75 and 3.15 s after the restart. The goal is 2 s. This is one start under a profiler:

| Step | Seconds |
|---|---|
| The interpreter and the imports | 0.65 |
| Reading the schema | 0.2 |
| Compiling 81 views, with three round trips to the server each | 0.4 |
| Compiling the putbacks and their lock plans | 0.5 |
| Replaying the log | 0.15 |
| Ports, garbage collection and handshakes | 0.25 |
| Analyses at the first writes | 0.4 |

No step dominates. Garbage collection takes 0.05 s, and higher thresholds gained nothing. Of 362 parses, 84 repeat an earlier one, for 0.08 s.

What stands in the way is compiling at all: 1.5 s for shares that differ only in a constant. Either the compiled shares are stored, which needs plans without closures and a key that
covers every function of the server, or equal shares are compiled once with that constant as a parameter. Neither was built. Compiling lazily would let a peer start with a
rule that no longer fits its schema.

Since the shares of one shape have one lookup and one temporary view, the first commit comes 2.31, 2.63 and 2.30 s after the restart. Other changes landed between the two measurements.

## Parsing less

A sampled start on a busy machine took 3.6 s: 1.4 s for imports, 1.1 s for compiling, and 0.55 s between `ready` and the first commit.

| Change | Exact effect | First commit in s, alternating |
|---|---|---|
| Column sources are traced from the compiled view. The first write used to parse and resolve all 81 views again. | 81 parses fewer at the first writes. `ready` to the first commit takes 0.1 s. | 3.57, 3.23, 3.21, 3.10, 2.91, 2.75 before; 3.05, 2.85, 3.10, 2.91, 2.57, 2.77 after. That machine had slower cores, and four other benchmarks. |
| Of putback statements that differ only in integers, the start analyzes one, and the database checks all. Claims are always analyzed. | 146 parses instead of 218, and 4.3 million Python calls until `ready` instead of 4.8 | 1.70, 1.91, 1.84, 1.75 before; 1.68, 1.73, 1.83, 2.04 after: within the noise |

In that second series, the code without both changes took 1.64, 1.70, 2.32 and 1.95 s. So the speed of the cores, which varies by half within minutes, matters more than either change.

With both, the benchmark itself gave 1.48, 2.34 and 1.54 s on 8 cores. With standbys, the p99 of the other writes was 0.5 to 0.9 times that before the loss, and 1.0 to 1.75 times in five runs on the slower cores. Each p99 rests on three writes.

What remains is spread thinly: 0.45 s of imports, about 0.6 s of compiling, and 0.2 s in which a restarted peer only answers pings. caio's probe of io_uring sleeps for 60 ms, but holds the interpreter lock, so a thread cannot overlap it.
