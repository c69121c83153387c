# Resident memory of an idle peer

## Problem

The goal is 60 MB. Only `cluster up` had been measured. `dejima peer run` took up to 18 MB more, and a peer kept over
100 MB after one large transaction. Figures are `VmRSS` in MB, from single runs with cached bytecode.

## Changes

| Change | Gain on CPython 3.14 |
|---|---|
| `peer run` replaces its process after parsing. Typer imports pydantic only then, so a test of imports missed it. | 12 |
| Garbage collection during start-up. Syntax trees are cyclic, and their freed blocks stayed between live ones. | 6 at a dispatcher with 85 shares, in the engine alone |
| The SQL port's modules load only if it is configured | About 2 |
| `malloc_trim` after an idle interval of 5 s, if the process has grown by 2 MiB | 117 to 68 after a million-row update |

## Result

From e0e491c to d19e9f3, which also dropped `caio`. `cluster up` ran all of `gimlet --scale 0.02`; the load was 400/s for 12 s,
followed by 12 idle seconds. `peer run` had 9 peers at `--scale 0.01`, with the SQL port and no load.

| Peer | 3.11 fresh | 3.11 after load | 3.14 fresh | 3.14 after load |
|---|---|---|---|---|
| `cluster up`, `fleet_1` | 56 to 54 | 58 to 57 | 63 to 61 | 65 to 63 |
| `cluster up`, `app_1` | 62 to 60 | 62 to 61 | 71 to 68 | 71 to 69 |
| `cluster up`, `dispatcher_1` | 68 to 60 | 69 to 62 | 76 to 70 | 76 to 71 |
| `peer run`, `fleet_1` | 70 to 58 | | 82 to 66 | |

On 3.14 the goal is still missed. Mapped libraries take 16 MB in a fork and 21 MB otherwise, and sqlglot 10 MB. An app's
excess over a fleet is probably its TLS connections to the 68 members of the tariff group.

## Options not taken

| Option | Reason |
|---|---|
| Load the SQL port at its first connection | The import would stall writes |
| No huge pages | Collapsing adds only 0.3 to 0.5 MB, and saves CPU time |
| Empty SQLite's page cache when idle | The next writes would read the pages again |
| Unmap the libraries' pages after start-up | It lowers the figure, but frees no memory |
