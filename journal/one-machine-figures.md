# The one-machine figures against b4dd146

## Problem

The goals for CPU time, for one dispatcher, and for the cost of `--suspension` and `--receipts` had figures from older commits or busy machines, or none.
These runs are of 52ece43f and b4dd146, on 32 virtual AMD EPYC cores that ran nothing else, with conda-forge's CPython 3.14 and PostgreSQL 15.

The variants alternated, and the three rounds had the seeds 11 to 13 in `gimlet`. Every run that gave a report verified; the skeleton has no verification. Latencies are the standard writes' p50/p99 in ms. Steal time was under 0.7% unless stated.

## `--suspension` without faults

`dejima bench gimlet --profile production --scale 0.05 --rides-per-vehicle 5 --warmup 6`, with 60 fleets. CPU time is the report's `cpu_ms_per_write.all`.

| Method | CPU ms per write: without, with | Latency: without, with | Cores busy |
|---|---|---|---|
| In turn, 18 s at 600/s | 21.87, 20.58 | 25/100, 23/51 | 49%, 46% |
| | 20.50, 21.36 | 23/50, 24/56 | 46%, 48% |
| The second had 3.2% stolen | 20.79, 22.60 | 23/58, 29/69 | 47%, 52% |
| At the same time, 22 s at 300/s each | 26.28, 26.49 | 24.0/55, 24.1/51 | 59% |
| | 27.04, 27.38 | 25.9/56, 25.9/55 | 63% |
| | 26.42, 26.52 | 24.7/56, 25.2/57 | 61% |
| 24% stolen; this pair came first, and was repeated | 31.99, 29.53 | 127 and 118, with 470 and 520 infinite | 79% |

Runs in turn differ by -6% to +9%, which cannot decide a goal of 5%. Simultaneous runs share the noise, and give **+0.4% to +1.3%**.
They also share the cores, so they would understate a latency cost that came only from busier cores.

## `production` with 15 members

`--apps 4 --dispatchers 2 --fleets 8 --scale 0.05 --rides-per-vehicle 5`. The runs at 500 and 1,500/s used `benchmarks/write_cpu_time.py` for 12 s, and the others the report of 8 s.

| Writes/s | Variant | CPU ms per write | Latency | Stolen |
|---|---|---|---|---|
| 500 | b4dd146 | 20.79, 18.11, 18.52 | 40/131, 27/65, 29/72 | 1.2% in the first |
| 500 | 52ece43f | 17.24, 20.18, 16.20 | 21/43, 27/65, 20/49 | 1.1% in the second |
| 500 | With `--receipts` | 17.52, 19.77, 18.10 | 22/43, 24/49, 22/48 | |
| 300 | 52ece43f | 19.3, 17.4, 18.3 | 19/35, 17/33, 18/35 | |
| 1,000 | 52ece43f | 15.6, 15.3, 15.3 | 31/76, 31/156, 32/135 | |
| 1,500 | 52ece43f | 13.58, 13.26, 13.47 | 365/infinite, 116/1,045, 89/456 | 8.4% in the first |
| 1,500 | b4dd146, once | No report within 65 s | | |

At 500/s the ratio of the medians is 0.93, and the pairs have 0.83, 1.11 and 0.87. The goal is 0.6. At 1,000/s the main thread of `fleet_1` is 85% busy, and the cores 56%.
The p99 is then 2.2, 4.7 and 3.8 times that at 300/s, so the goal of 3x ends below 1,000/s. 3,000/s was not tried.

Receipts add +2%, -2% and +12%, or 3% in the mean, which is within the noise. No rise of the p99 shows at this rate. [At 1,000/s](receipts.md) it was 20%.

## One dispatcher

`benchmarks.dispatcher --skip-locked --duration 3 --scale 0.7`, with steps of 30% instead of 15%, once each. For b4dd146, the same script ran with that release's module names.

| Bookings/s | 140 | 182 | 237 | 308 | 400 | 520 | 676 | 879 | 1,143 |
|---|---|---|---|---|---|---|---|---|---|
| b4dd146, 8 cores | 34/58 | 33/61 | **35/78** | 43/161 | 49/113 | | | | |
| 52ece43f, 8 cores | | | | | 26/54 | 29/110 | **30/97** | 49/110 | 92/383 |
| 52ece43f, 2 cores | 18/37 | 18/41 | 20/35 | 20/31 | **22/37** | 27/104 | 40/103 | | |

That is 2.9x of b4dd146 and 1.7x of 2 cores, against goals of 3x and 2.5x. Four steps lie within 10% of the limit, so either ratio can be off by two steps. At 1,143/s the dispatcher used
4.2 of its cores, and the other 24 were 73% busy. [Against stubs](slots-by-load.md) it sustains three times that result, so the other members probably set this limit.

## `chain` and `minimal`

`chain --database postgresql` had 48 clients for 5 s, as did `benchmarks.two_phase_commit`.

| Variant | Commits/s |
|---|---|
| b4dd146 | 1,511, 1,716, 1,730 |
| 52ece43f | 1,727, 1,859, 2,073 |
| With `coalescing=false` | 1,331, 1,423, 1,534 |
| Two-phase commit | 2,536, 3,016, 3,117 |

`minimal --scale 0.02 --rides-per-vehicle 20` had 73 peers on SQLite, for 9 s at 1,500/s. The skeleton was ordered, with hot batches every 20 ms and `apply_sync=together`. Its figures are medians of three slices of 3 s.

| Variant | Latency | Hot writes | CPU ms per write |
|---|---|---|---|
| b4dd146, with 1.2% stolen in the first | 20/38, 17/31, 19/31 | 33/54, 27/48, 29/47 | 7.51, 7.59, 7.57 |
| 52ece43f | 16/33, 16/41, 16/33 | 35/57, 34/69, 35/59 | 8.04, 8.26, 7.80 |
| Skeleton | 14/31, 11/27, 13/30 | 32/54, 29/48, 32/52 | 3.0, 3.0, 3.2 |

The p99 is 1.06, 1.54 and 1.08 times the skeleton's, but b4dd146's is as low on this machine. **A write takes 3 to 9% more CPU time than at b4dd146.**
So most of the 1.5x of befe0ab's time that [one-core machines](time-table-machines.md) showed is probably older than b4dd146. befe0ab did not run here.

## TPC-B through the SQL port

`benchmarks.sql_port pgbench --scripts tpcb-like --seconds 3`, in transactions per second. The balances added up. b4dd146 was not run.

| Tables | Direct | PgBouncer | SQL port | CPU µs of the peer; of its workers |
|---|---|---|---|---|
| Managed | 4,278, 4,444, 4,708 | 3,466, 3,413, 3,670 | 639, 652, 653 | 1,037; 2,299 |
| Unmanaged | 4,537, 4,391, 4,086 | 3,258, 3,554, 3,478 | 2,994, 2,783, 3,060 | 1; 527 |

The ratios, 0.15 and 0.66, are above [those on 8 Xeon cores](origin-costs.md). That is no gain of the code: the peer still computes for 1.0 ms per managed transaction, and the direct connection is slower here.
