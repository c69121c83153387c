# Measurements on one machine

Every run used an otherwise idle 32-core virtual machine, which also ran the load generator, with fsync, TLS and
mirrors on. Python was 3.11.7 unless stated. Latencies are p50/p99 in milliseconds, and "8 cores" is `taskset -c 0-7`.

- `G` is `dejima bench gimlet --scale 0.01 --warmup 4 --duration 8`.
- `C` is `dejima bench chain --warmup 1.5 --duration 4`.

The runs are short, and the machine shared its host: a p99 varied by more than a factor of two between repeated runs.
Steal time is the time that its cores waited for the host, summed. Only alternating runs support a close comparison.
## Sending votes before running trials: 4b9681f against 75073e8

Three alternating runs each, all verified. No difference exceeds the range of the runs.

| Measure | 75073e8 | 4b9681f |
|---|---|---|
| `G --rate 3000`, 32 cores, commits/s | 2,996, 3,012, 3,017 | 2,991, 2,995, 3,002 |
| The same, standard | 35.8/108.5, 18.5/48.2, 19.0/56.0 | 19.6/44.1, 22.9/69.0, 29.6/61.2 |
| The same, hot | 62.5/196.6, 32.0/70.5, 33.3/107.0 | 33.3/76.3, 38.6/105.4, 50.2/100.0 |
| `C --clients 48`, 8 cores | 3,195, 3,307, 3,069 | 3,037, 3,129, 3,107 |
| `C --clients 256`, 8 cores | 6,197, 6,623, 6,169 | 6,786, 6,535, 5,979 |
| `C --keys one-row --clients 48`, 8 cores | 2,922, 2,860, 2,741 | 2,794, 2,840, 2,678 |
| `C --keys one-row --origins 16 --delegation --clients 512`, 32 cores | 4,202, 4,315, 4,265 | 4,521, 4,187, 4,388 |
| The same, least and most commits of an origin | 1,013-1,086, 1,034-1,114, 1,029-1,112 | 1,083-1,159, 998-1,090, 1,034-1,152 |
| Steal time of the whole round, seconds | 33.9, 2.5, 3.2 | 2.9, 13.5, 19.8 |

At 3,000/s the machine was 56 to 59% busy. In the 8 s, the 60 fleets used 56 CPU seconds, the 8 apps 31, the
4 dispatchers 18, the 3 witnesses 8 and the airport 3.5. The busiest fleet and dispatcher used up to 5.9 and 5.6.

## `chain` against two-phase commit: d5c2fff

`P` = `python -m benchmarks.two_phase_commit --warmup 1.5 --duration 4`. The same 8 cores, three alternating runs
at the best tuning result of each system, all verified.

| Command | Commits/s | Median | Against `P` | Latency |
|---|---|---|---|---|
| `P --clients 48 --processes 3` | 2,488, 2,633, 2,411 | 2,488 | | 18.9/32.9, 17.9/31.6, 19.4/34.4 |
| `C --clients 512` | 7,178, 5,926, 6,534 | 6,534 | 2.6x | 69/122, 83/156, 74/126 |
| `C --database postgresql --clients 128` | 2,389, 1,905, 2,071 | 2,071 | 0.83x | 53/79, 65/114, 62/97 |
| `P --keys one-row --clients 2` | 415, 489, 457 | 457 | | 4.8/6.1, 4.0/5.2, 4.3/5.6 |
| `C --keys one-row --clients 512` | 4,559, 3,847, 3,766 | 3,847 | 8.4x | 113/162, 131/163, 136/169 |
| `C --database postgresql --keys one-row --clients 512` | 1,792, 1,600, 1,608 | 1,608 | 3.5x | 281/324, 318/360, 317/351 |

Tuning, one verified run each. `--servers` stayed 1, and no `C` run here had more than 512 clients.

| System | Clients: commits/s |
|---|---|
| `P` uniform | 16 in 2 processes: 2,484 (6.3/9.8); 24 in 4: 2,348; 48 in 3: 2,753; 96 in 4: 2,400 |
| `P` one-row | 2: 509; 8: 503 |
| SQLite uniform | 256: 5,654; 512: 7,130 |
| SQLite one-row | 256: 3,846; 512: 4,886 |
| PostgreSQL uniform | 128: 2,337; 512: 2,253 |
| PostgreSQL one-row | 128: 1,376; 512: 1,472 |

## Each hot-row step: d5c2fff

`C --keys one-row --origins 16 --clients 128` on 32 cores, one verified run each.

| Further options | Commits/s | Latency | Least and most commits of an origin |
|---|---|---|---|
| `--setting contention_queues=false` | 68 | 1,906/1,948 | 16-18 |
| `--setting pipelining=false` | 646 | 195/220 | 160-168 |
| None (queue and pipelining) | 1,084 | 109/225 | 264-280 |
| `--delegation` | 3,247 | 39/61 | 801-825 |
| `--rejected-percent 5` | 538, and 28 rejections/s | 145/671 | 112-169 |
| `--rejected-percent 90` | 53, and 448 rejections/s | 152/592 | 3-22 |

## Single runs: d5c2fff

- `C --keys zipf`, 48 clients, 8 cores: 1,919 commits/s, 22.7/53.5, verified.
- `C --setting coalescing=false`, 48 clients, 8 cores: 2,235 commits/s, 21.2/38.0, verified.
- `dejima check` on `gimlet` generated at `--scale 0.01`, 32 cores: 2.05 s and 18.8 CPU seconds for 73 peers and
  1,280 proved rules.
- `python -m benchmarks.client_ports 600`, 32 cores, medians of three in microseconds:

| Connections | Protocol | Mean latency (range) | Origin CPU per write |
|---|---|---|---|
| 1 | HTTP | 4,500 (4,118-4,831) | 1,650 |
| 1 | SQL, simple | 4,676 (4,451-4,864) | 1,800 |
| 1 | SQL, prepared | 4,799 (4,244-5,147) | 1,767 |
| 16 | HTTP | 7,968 (7,443-8,768) | 400 |
| 16 | SQL, simple | 9,007 (8,373-9,437) | 467 |
| 16 | SQL, prepared | 8,749 (7,792-9,079) | 417 |

## Latency against load: ad32f3f and the baseline c96b420

`G --rate R`, one verified run each. "Busy" is the share of all 32 cores, so 25% saturates 8 cores.

| Commit | Cores | Rate | Commits/s | Standard | Hot | Set-up, s | Busy |
|---|---|---|---|---|---|---|---|
| c96b420 | 8 | 200 | 196 | 9.1/27.6 | 14.5/36.8 | 11.4 | 8% |
| c96b420 | 8 | 400 | 397 | 9.7/165.1 | 17.3/296.4 | 8.5 | 13% |
| ad32f3f | 8 | 200 | 200 | 8.0/23.8 | 13.7/25.3 | 9.7 | 9% |
| ad32f3f | 8 | 400 | 385 | 8.3/61.2 | 14.6/151.5 | 9.1 | 14% |
| ad32f3f | 8 | 700 | 692 | 14.3/106.5 | 24.9/175.3 | 9.5 | 22% |
| ad32f3f | 8 | 3,000 | 1,800 | 3,193/infinite | 3,709/infinite | 9.2 | 26% |
| c96b420 | 32 | 500 | 503 | 11.7/44.9 | 20.5/153.5 | 4.4 | 18% |
| c96b420 | 32 | 1,000 | 996 | 22.1/116.1 | 40.4/183.5 | 5.2 | 27% |
| ad32f3f | 32 | 500 | 499 | 10.0/107.9 | 16.3/181.6 | 5.3 | 21% |
| ad32f3f | 32 | 1,000 | 1,002 | 12.5/77.1 | 21.5/131.4 | 4.7 | 33% |
| ad32f3f | 32 | 2,000 | 2,009 | 15.2/37.0 | 25.9/64.2 | 5.3 | 47% |
| ad32f3f, `--setting ordering=single_log` | 32 | 2,000 | 2,017 | 15.4/34.9 | 29.5/68.0 | 4.9 | 47% |
| ad32f3f | 32 | 3,000 | 3,010 | 21.5/51.4 | 37.0/88.7 | 4.9 | 60% |
| ad32f3f, Python 3.14.8 | 32 | 3,000 | 3,007 | 17.9/41.0 | 30.3/66.4 | 4.4 | 56% |
| ad32f3f | 32 | 4,000 | 4,020 | 44.1/101.7 | 74.0/154.1 | 5.1 | 64% |
| ad32f3f | 32 | 5,000 | 4,986 | 43.5/92.8 | 75.4/142.4 | 4.9 | 67% |
| ad32f3f | 32 | 10,000 | 6,791 | 336/infinite | 979/infinite | 4.9 | 81% |

The last three runs had 28 s of steal time together.

| Overload | Class | Committed | Rejected | `overloaded` | Refusal p50, p99, maximum |
|---|---|---|---|---|---|
| 10,000/s, 32 cores | standard | 44,001 | 7,721 | 14,479 | 39, 202, 284 |
| | hot | 10,617 | 5 | 2,619 | 613, 839, 898 |
| 3,000/s, 8 cores | standard | 10,885 | 6,233 | 2,803 | 4,295, 5,907, 6,042 |
| | hot | 3,489 | 2 | 568 | 4,293, 5,909, 6,048 |

The p99 of the generator's scheduling lag was 119 ms and 355 ms in these two runs.

| Commit | `chain`, one verified run each | Commits/s | Latency | Least and most of an origin |
|---|---|---|---|---|
| c96b420 | `C`, 48 clients, 8 cores | 1,694 | 28.0/41.7 | 3,353-3,422 |
| c96b420 | `C --keys one-row`, 48 clients, 8 cores | 2,300 | 20.3/33.7 | 4,598-4,600 |
| ad32f3f | `C --keys one-row --origins 16 --delegation --clients 1024`, 32 cores | 4,416 | 231/276 | 1,088-1,110 |
| ad32f3f | The same on Python 3.14.8 | 5,803 | 178/204 | 1,435-1,472 |
| ad32f3f | 1,536 clients on Python 3.11.7 | 4,608 | 330/388 | 1,152-1,152 |

## Faults at 3,000/s: abcf87a

`python -m benchmarks.fault_matrix reports --rate 3000 --warmup 3` on 32 cores. All 15 runs verified, and `refused`,
`failed` and `locks` were 0 in each. docs/benchmarks.md defines the columns. Steal time per role was 192 s (with the
500/s run below), 30, 37, 98 and 21 s, so the witness rows are the least reliable.

| role | fault | normal | p99 | stall | refusal | later | local | seals | serves | ready |
|---|---|---|---|---|---|---|---|---|---|---|
| witness | kill | 140 | 107 | 193 | | | 26 | 50 | | 0.735 |
| witness | pause | 362 | 146 | 198 | | | 50 | 4 | | 0.032 |
| witness | partition | 90 | 81 | 125 | | | 20 | 21 | | 0.019 |
| participant | kill | 85 | 78 | 120 | 102 | 19 | 20 | 1 | 1.017 | 1.136 |
| participant | pause | 69 | 88 | 642 | 872 | 32 | 36 | 19 | 0.027 | 0.399 |
| participant | partition | 75 | 59 | 549 | 848 | 12 | 14 | 28 | 0.111 | 0.015 |
| coordinator | kill | 66 | 70 | 117 | 5,010 | 2,222 | 13 | 35 | 1.138 | 1.602 |
| coordinator | pause | 103 | 101 | 225 | 2,326 | 1,308 | 47 | 35 | 0.063 | 0.993 |
| coordinator | partition | 62 | 59 | 178 | 2,465 | 1,298 | 17 | 30 | 0.011 | 0.023 |
| broadcaster | kill | 60 | 87 | 145 | 5,036 | 5,024 | 24 | 116 | 1.232 | 2.664 |
| broadcaster | pause | 81 | 82 | 254 | 2,398 | 2,387 | 34 | 83 | 0.072 | 1.010 |
| broadcaster | partition | 66 | 69 | 263 | 2,169 | 1,809 | 19 | 81 | 0.030 | 0.033 |
| queue-host | kill | 63 | 39 | 101 | 188 | 100 | 13 | 37 | | 0.928 |
| queue-host | pause | 70 | 42 | 285 | 915 | 95 | 12 | 61 | | 0.042 |
| queue-host | partition | 71 | 44 | 264 | 883 | 102 | 15 | 29 | | 0.048 |

## A longer run at 500/s: abcf87a

`G --rate 500 --duration 30` on 32 cores, verified: 499 commits/s, standard 10.9/40.6, hot 18.4/98.4. The slowest hot
write of each second took 255, 129, 130 and 81 ms in seconds 3 to 6, 84 and 89 ms in two later seconds, and 26 to
51 ms in the other 24. The five tariff changes took 98 ms at the median and 297 ms at most. So a few stalls decide the
p99 of an 8 s run at a low rate. Tariff changes are the suspected cause; no run isolated them.

## `gimlet` on PostgreSQL: abcf87a

`G --database postgresql` on 32 cores, one verified run each.

| Rate | Commits/s | Standard | Hot | `overloaded` | Set-up, s | Busy |
|---|---|---|---|---|---|---|
| 500 | 503 | 21.4/122.1 | 38.7/247.9 | 0 | 19.9 | 29% |
| 3,000 | 899 | infinite | 4,445/infinite | 17,176 of 24,168 (p50 2.4 ms) | 16.7 | 41% |

## Full size and large transactions: 5eea0f6

`dejima bench gimlet --rate 3000 --warmup 5 --duration 18 --fault kill:dispatcher_1:13:1` on 32 cores, once per size.

- **`--scale 1` has no result.** It was stopped at a 400 s timeout, in an unknown phase. It had written 10,199 MiB,
  and the largest database, that of `dispatcher_2`, had 504 MB.
- `--scale 0.01` verified. Set-up took 5.1 s, the dispatcher was ready 1.66 s after its restart began, and no node
  exceeded 78 MB of resident memory. Before the kill, shared writes took 29.5/61.2 through that dispatcher and
  22.9/41.4 elsewhere.

`dejima bench large` changes 1,000,000 rows through 3 peers. One verified run:

| Statement | Seconds | Small writes: median, maximum | Reads: median, maximum | Peak resident MB |
|---|---|---|---|---|
| Insert | 34.6 | 34, 3,713 | 1, 74 | 166 |
| Update | 39.2 | 40, 3,334 | 1, 45 | 254 |
| Delete | 35.6 | 39, 2,614 | 2, 17 | 254 |

## The history checker at 3,000/s

`dejima history run --template gimlet --rate 3000 --faults 8 --seed SEED` on 32 cores, where `gimlet` is the 73-peer
alliance generated at `--scale 0.01`.

| Commit | Seed | Committed writes | Other writes | Steal time, s | Result |
|---|---|---|---|---|---|
| 5eea0f6 | 1 | 125,993 | 19,983 | 62 | No violation, but the first round recovered 24 s after its repair |
| 5eea0f6 | 3 | 37,255 | 4,226 | 2 | No violation |
| 5eea0f6 | 5 | 63,316 | 12,158 | 24 | No violation |
| 5eea0f6 | 6 | | | 482 | **Failed** with `no progress in 60 s`, so its history was not checked. The last refusal was `queue_full` at `fleet_6`, whose limit was 46 open writes. |
| a73fa41 | 6 | 57,229 | 9,159 | 19 | No violation |
| a73fa41 | 2 | 96,271 | 17,734 | 32 | No violation |
| a73fa41 | 4 | 68,152 | 16,817 | 15 | No violation |

The progress check requires a series of requests without any unwarranted refusal, so sustained overload fails it. That
is the likely cause of the failure, given its steal time and its last refusal, but it is unconfirmed: the logs of that
run were not kept. In the passing runs, admission control refused 9 to 14% of the writes.

## Full size on 76 machines: a73fa41

The first start failed: most hosts gave up after 120 s while the dispatchers were still loading. A second start with `--no-wait`
had all groups ready in about a minute. The report of a 20 s load at 3,000/s had not finished after six minutes, so this run has no
verified figure either.

## Rates and faults: c142f68

CPython 3.14, `--warmup 4 --duration 8`, all verified. earlier-figures.md has the p99s and the fault matrix.
latency.svg shows the 32-core runs up to 10,000/s: the median of three, or the worse of two.

| Cores | Rate | Standard p50 | Hot p50 | Busy | Steal |
|---|---|---|---|---|---|
| 8 | 800 | 10 | 19 | 78% | 0 |
| 8 | 1,200 | 24, 25, 15 | 48, 51, 27 | 82 to 89% | 0 |
| 8 | 3,000 | 103 | 183 | 96% | 0 |
| 32 | 5,000 | 24 | 41 | 66% | 0.1% |
| 32 | 6,000 | 33, 88, 27 | 55, 158, 45 | 72 to 75% | 0.3%, 6.7%, 0.1% |
| 32 | 8,000 | 94, 75 | 167, 139 | 78% | 2.8%, 0.2% |

A slower 8-core machine gave p99s of 117 and 239 ms at 600/s, and was overloaded at 1,500/s. Three clusters at once on
separate cores of one machine overloaded each other at 2,400/s, so that cannot shorten a comparison.

## 76 machines: 3a922e1 against 0405c89

Three alternating 20 s loads at 3,000/s and a 5 ms round trip, as in full-size.md, with 2% steal time. The floor was 21.5 ms.

| Commit | Standard p50/p99 | Hot p50/p99 |
|---|---|---|
| 0405c89 | 38/64, 38/65, 40/67 | 71/104, 70/104, 75/107 |
| 3a922e1 | 43/82, 39/66, 40/67 | 79/130, 72/103, 73/102 |

The median p99s differ by +3.6% and -0.7%. 0405c89 had 85 ms on the previous set of machines, so the machines matter more than these commits.
