# A gate under eight minutes

**Problem.** `.ci/run` took 15 minutes on 32 cores. It used eight test processes, and finished the model, installation and
lowest-version checks before the tests began.

**Measurement.** The tests add up to 7,200 s, of which `tests/operations` has 3,050, and the longest file takes 265 s. With 28 processes
and the old order they took 413 s, because long files started late.

**Choice.** Seven eighths of the cores run tests, longest files first. The other checks run beside them, five at a time on 32 cores, and the
model checker and mypy at the lowest priority. PostgreSQL 18 adds about 900 tests. It takes 468 s on an idle machine, and took 452 and 518 s beside other work.

**Not taken.** Scheduling single tests would lift the bound of the longest file, but many files share a cluster. It would gain little: the cores are
99% busy for five minutes, so a shorter gate needs less CPU time.

**Cost.** Tests of real processes now run on a saturated machine, so they must wait for conditions and never for a duration.

## Less CPU time

With 8,200 tests the gate took 545 s beside other work, of which the tests took 476 s. `perf record` on two samples of 33 files each showed 920 CPU seconds:

| Processes | Share | Mostly |
|---|---|---|
| pytest | 31% | Simulations and the compilation of rules. Collection takes 21 s in each of them with cold caches. |
| Deployed nodes | 16% | Imports, first for the command and again after its `exec` |
| PostgreSQL | 13% | The tests' statements. `initdb` is 0.1%. |
| Restarted nodes; workers; the launcher; scanners | 8%; 8%; 7%; 6% | Imports |
| Nodes that the launcher has forked | 7% | |

A peer imports for 0.6 s, and no module stands out: dataclasses take 15% of that, regular expressions 14% and unmarshalling 8%.

| Change | Gain |
|---|---|
| The first start of a fixture's cluster forks its nodes from a process that has imported their modules | The launcher's share, and over half of the deployed nodes' |
| No garbage collection while pytest collects, and its objects are then frozen | Garbage collection was 13% of pytest's time. |
| Nodes, workers and scanners collect less during imports, and the launcher skips its finalization | Garbage collection was 8 to 12% of their time. |
| Only a process that syncs a log imports caio | 65 to 140 ms of each worker's start |

A third sample of 41 files took 541 CPU seconds before and 471 after, side by side and without the last change: 13% less. The aim was 20%.
Before deployed nodes were forked too, the second sample gained 6%.

**Not taken.** Forked restarts would gain 7%, but would shorten the outages of fault tests. Workers and scanners are children of a peer that has threads,
and so cannot be its forks. The PostgreSQL back end draws a secret at import, so no fork server loads it. A single fork server would give all deployed
nodes one hash seed, and hide a dependence on the order of a set, so there are two.
