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
