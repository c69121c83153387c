"""`dejima bench`: whole runs on one machine, and their phases for several machines."""

import time
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import typer
from typer import Argument, Option

from dejima.config.model import Settings
from dejima.verification.bench.parameters import (
    DEFAULT_DELAY_MS,
    BenchmarkError,
    Burst,
    ChainParameters,
    DatabaseKind,
    Fault,
    FaultWindow,
    GimletParameters,
    KeyDistribution,
    Load,
    MaintenanceCase,
    MaintenanceParameters,
    Parameters,
    Profile,
    SettingValues,
    read_parameters,
)
from dejima.verification.history.faults.kinds import FaultKind

Interval = TypeVar("Interval", Burst, FaultWindow)

app = typer.Typer(no_args_is_help=True, help="Run verified benchmarks.")

GIMLET, CHAIN, LOAD = GimletParameters(), ChainParameters(), Load()
MAINTENANCE = MaintenanceParameters(MaintenanceCase.ARCHIVE_BY_ID)
MAX_BURST_FACTOR = 100
SUSPENSION_TIMEOUT_SECONDS = 10.0
PRODUCTION_SQL_FRACTION = 0.5

Rate = Annotated[float, Option(min=0.1, help="Shared writes per second, open loop.")]
HotZoneRate = Annotated[
    float,
    Option(
        min=0, help="More bookings per second in the busiest zone of dispatcher_1, with their later steps."
    ),
]
HotZoneRejectedPercent = Annotated[
    float, Option(min=1, max=90, help="How many of the bookings of --hot-zone-rate a fleet rejects.")
]
Clients = Annotated[int, Option(min=0, help="Run a closed loop of this many clients in place of --rate.")]
Duration = Annotated[float, Option(min=0.1, help="Measured seconds.")]
Warmup = Annotated[float, Option(min=0, help="Seconds of load before the measurement.")]
Timeout = Annotated[
    float, Option(min=0.001, max=600, help="Seconds after which a latency counts as infinite.")
]
Seed = Annotated[int, Option(help="Seed of the arrivals and of the operations.")]
Skew = Annotated[float, Option(min=0, max=10, help="Zipf exponent.")]
Delegation = Annotated[bool, Option(help="Declare `delegate` on the shares of contended rows.")]
Database = Annotated[DatabaseKind, Option(help="Every member's database.")]
SqlFraction = Annotated[
    float | None,
    Option(min=0, max=1, help="The fraction of the reads, standard writes and local writes on the SQL port."),
]
SettingTexts = Annotated[
    list[str] | None,
    Option(metavar="NAME=VALUE", help="An entry of the alliance's settings table; repeatable."),
]
HttpWorkers = Annotated[
    int, Option(min=0, help="The `http_workers` of each peer that gets 3.5% or more of a region's requests.")
]
Processes = Annotated[
    int, Option(min=0, help="Load generator processes; 0 chooses by the rate or the clients.")
]
BucketMs = Annotated[int, Option(min=1, help="Width of the buckets of the report's timeline.")]
JsonFile = Annotated[
    Path | None, Option("--json", dir_okay=False, help="Write the full report to this file.")
]
OutputDirectory = Annotated[
    Path | None,
    Option(file_okay=False, help="Keep the alliance, its data and the history in this new directory."),
]
GenerateOnly = Annotated[bool, Option("--generate-only", help="Write the alliance to --directory and exit.")]
FaultText = Annotated[
    str | None,
    Option(
        metavar="KIND:NODE:AT:SECONDS[:VOTER...]",
        help="Kill, pause, partition or delay one node, as in kill:fleet_1:10:3.",
    ),
]
DelayMs = Annotated[
    float, Option(min=0, help="What a `delay` fault adds to the round trip of the node's links.")
]
RoundTripMs = Annotated[
    float, Option(min=0, max=10_000, help="Delay every link between nodes by this round trip.")
]
Retries = Annotated[
    bool,
    Option("--retry", help="Repeat `unavailable` and `overloaded` requests with backoff, until --timeout."),
]
BurstText = Annotated[
    str | None, Option(metavar="FACTOR:AT:SECONDS", help="Multiply --rate for a time, as in 3:10:15.")
]
GeneratedDirectory = Annotated[Path, Argument(help="A directory written by --generate-only.")]
RegionIndex = Annotated[
    int | None, Option(min=0, help="Cover only this region, counted from 0, for a later `merge`.")
]
RegionReports = Annotated[
    list[Path], Argument(exists=True, dir_okay=False, help="The JSON report of each region.")
]


@app.command("gimlet")
def run_gimlet(
    profile: Annotated[
        Profile, Option(help="`production` has real schemas on PostgreSQL, and interactive transactions.")
    ] = GIMLET.profile,
    rate: Rate = LOAD.rate,
    duration: Duration = LOAD.duration_seconds,
    warmup: Warmup = LOAD.warmup_seconds,
    timeout: Timeout = LOAD.timeout_seconds,
    seed: Seed = LOAD.seed,
    json_file: JsonFile = None,
    scale: Annotated[
        float, Option(min=0, help="Fraction of 200,000 vehicles and 40 million rides.")
    ] = GIMLET.scale,
    rides_per_vehicle: Annotated[int, Option(min=1, help="Initial rides.")] = GIMLET.rides_per_vehicle,
    regions: Annotated[int, Option(min=1, help="Alliances, joined by roaming groups.")] = GIMLET.region_count,
    apps: Annotated[int, Option(min=1, help="Per region.")] = GIMLET.app_count,
    dispatchers: Annotated[int, Option(min=2, help="Per region.")] = GIMLET.dispatcher_count,
    fleets: Annotated[int, Option(min=1, help="Per region.")] = GIMLET.fleet_count,
    skew: Skew = GIMLET.skew,
    hot_rows: Annotated[int, Option(min=1, help="Per airport.")] = GIMLET.hot_row_count,
    hot_origins: Annotated[int, Option(min=1, help="Per airport.")] = GIMLET.hot_origin_count,
    airport_capacity: Annotated[
        int, Option(min=0, help="The airport rejects a longer queue; 200 is never reached.")
    ] = GIMLET.airport_capacity,
    tariff_origins: Annotated[
        int | None, Option(min=1, help="Apps that change tariffs; by default all.")
    ] = None,
    delegation: Delegation = GIMLET.delegation,
    database: Annotated[
        DatabaseKind | None,
        Option(help="By default sqlite for `minimal`. In `production`, only the fleets'."),
    ] = None,
    sql_fraction: SqlFraction = None,
    setting: SettingTexts = None,
    http_workers: HttpWorkers = 0,
    processes: Processes = 0,
    retry: Retries = False,
    burst: BurstText = None,
    hot_zone_rate: HotZoneRate = LOAD.hot_zone_rate,
    hot_zone_rejected_percent: HotZoneRejectedPercent = LOAD.hot_zone_rejected_percent,
    fault: FaultText = None,
    random_pauses: Annotated[
        bool,
        Option("--random-pauses", help="In every second interval of 4 s, pause a random member each second."),
    ] = False,
    suspension: Annotated[
        bool, Option("--suspension", help="Make the fleets suspendable, and have claims avoid absent ones.")
    ] = False,
    outage: Annotated[
        list[str] | None,
        Option(metavar="KIND:FLEET:AT:SECONDS", help="Like --fault, with --suspension. Repeatable."),
    ] = None,
    receipts: Annotated[
        bool, Option("--receipts", help="Have the members sign each change of a ride.")
    ] = False,
    delay_ms: DelayMs = DEFAULT_DELAY_MS,
    round_trip_ms: RoundTripMs = 0,
    bucket_ms: BucketMs = 1000,
    directory: OutputDirectory = None,
    generate_only: GenerateOnly = False,
) -> None:
    """Start the Gimlet Mobility Alliance, load it, run its workload and verify the result."""
    is_production = profile is Profile.PRODUCTION
    if sql_fraction is None:
        sql_fraction = PRODUCTION_SQL_FRACTION if is_production else GIMLET.sql_fraction
    parameters = GimletParameters(
        scale,
        regions,
        apps,
        dispatchers,
        fleets,
        skew,
        hot_rows,
        hot_origins,
        airport_capacity,
        delegation,
        database or (DatabaseKind.POSTGRESQL if is_production else GIMLET.database),
        _parse_settings(setting),
        tariff_origins,
        http_workers,
        profile,
        sql_fraction,
        rides_per_vehicle,
        suspension_timeout_seconds=SUSPENSION_TIMEOUT_SECONDS if suspension else 0.0,
        has_receipts=receipts,
    )
    load = Load(
        rate,
        0,
        duration,
        warmup,
        timeout,
        seed,
        retries_refusals=retry,
        burst=_parse_burst(burst),
        hot_zone_rate=hot_zone_rate,
        hot_zone_rejected_percent=hot_zone_rejected_percent,
    )
    _run_locally(
        parameters,
        load,
        directory,
        generate_only,
        processes,
        _parse_fault(fault, delay_ms, load),
        round_trip_ms,
        bucket_ms,
        json_file,
        has_random_pauses=random_pauses,
        outages=[each for text in outage or () if (each := _parse_fault(text, delay_ms, load))],
    )


@app.command("chain")
def run_chain(
    keys: Annotated[KeyDistribution, Option(help="How an update chooses its row.")] = CHAIN.keys,
    clients: Annotated[int, Option(min=1, help="Closed-loop clients, spread over the origins.")] = 48,
    rate: Annotated[float | None, Option(min=0.1, help="Run an open loop in place of --clients.")] = None,
    duration: Duration = LOAD.duration_seconds,
    warmup: Warmup = LOAD.warmup_seconds,
    timeout: Timeout = LOAD.timeout_seconds,
    seed: Seed = LOAD.seed,
    json_file: JsonFile = None,
    rows: Annotated[int, Option(min=1, help="Rows of the shared table.")] = CHAIN.row_count,
    skew: Skew = CHAIN.skew,
    origins: Annotated[
        int, Option(min=2, help="Peers that take writes, half at each end.")
    ] = CHAIN.origin_count,
    rejected_percent: Annotated[
        int,
        Option(min=0, max=100, help="Add a member, four hops away, that rejects this share of the writes."),
    ] = CHAIN.rejected_percent,
    delegation: Delegation = CHAIN.delegation,
    amendments: Annotated[
        bool, Option(help="Link the relays into a cycle with the hub, and let all three amend each write.")
    ] = CHAIN.amendments,
    database: Database = CHAIN.database,
    setting: SettingTexts = None,
    http_workers: HttpWorkers = 0,
    processes: Processes = 0,
    fault: FaultText = None,
    delay_ms: DelayMs = DEFAULT_DELAY_MS,
    round_trip_ms: RoundTripMs = 0,
    bucket_ms: BucketMs = 1000,
    directory: OutputDirectory = None,
    generate_only: GenerateOnly = False,
) -> None:
    """Update single rows from both ends of a four-hop chain, and verify the result."""
    parameters = ChainParameters(
        keys,
        rows,
        skew,
        origins,
        rejected_percent,
        delegation,
        database,
        _parse_settings(setting),
        http_workers,
        amendments,
    )
    load = Load(rate or 0.0, 0 if rate else clients, duration, warmup, timeout, seed)
    _run_locally(
        parameters,
        load,
        directory,
        generate_only,
        processes,
        _parse_fault(fault, delay_ms, load),
        round_trip_ms,
        bucket_ms,
        json_file,
    )


@app.command("large")
def run_large(
    rows: Annotated[int, Option(min=1, help="Rows that the statement changes.")] = 1_000_000,
    peers: Annotated[int, Option(min=2, help="Length of the chain.")] = 3,
    cycle: Annotated[bool, Option("--cycle", help="Also link the last peer to the first.")] = False,
    database: Database = CHAIN.database,
    setting: SettingTexts = None,
    json_file: JsonFile = None,
) -> None:
    """Insert, update and delete many rows in one statement each, while small writes and reads continue."""
    from dejima.verification.bench.display import require_verified, save_report
    from dejima.verification.bench.large import LargeParameters, run_large_benchmark

    report = run_large_benchmark(LargeParameters(rows, peers, cycle, database, _parse_settings(setting)))
    save_report(report, json_file)
    require_verified(report)


@app.command("maintenance")
def run_maintenance(
    case: Annotated[MaintenanceCase, Argument(help="The work that runs beside the updates.")],
    rows: Annotated[
        int, Option(min=2, help="Rides at the app and at the dispatcher.")
    ] = MAINTENANCE.row_count,
    changed_rows: Annotated[
        int, Option(min=1, help="Rides that are archived or updated.")
    ] = MAINTENANCE.changed_row_count,
    batch_rows: Annotated[
        int, Option(min=1, help="Rides per archiving statement, or in the reader's range.")
    ] = MAINTENANCE.batch_row_count,
    rate: Annotated[float, Option(min=1, help="Updates of other rides per second.")] = MAINTENANCE.rate,
    database: Database = MAINTENANCE.database,
    setting: SettingTexts = None,
    json_file: JsonFile = None,
) -> None:
    """Archive, read, update or alter a table at a dispatcher, while an app updates other rides."""
    from dejima.verification.bench.display import require_verified, save_report
    from dejima.verification.bench.maintenance import run_maintenance_benchmark

    settings = _parse_settings(setting)
    report = run_maintenance_benchmark(
        MaintenanceParameters(case, rows, changed_rows, batch_rows, rate, database, settings)
    )
    save_report(report, json_file)
    require_verified(report)


@app.command("load")
def run_load(
    directory: GeneratedDirectory,
    history_directory: Annotated[Path, Argument(help="Receives the histories of this host's shards.")],
    rate: Rate = LOAD.rate,
    clients: Clients = 0,
    duration: Duration = LOAD.duration_seconds,
    warmup: Warmup = LOAD.warmup_seconds,
    timeout: Timeout = LOAD.timeout_seconds,
    seed: Seed = LOAD.seed,
    host_index: Annotated[int, Option(min=0, help="This host's index among the load hosts.")] = 0,
    host_count: Annotated[int, Option(min=1, help="Load hosts, which divide --rate or --clients.")] = 1,
    processes: Annotated[int, Option(min=1, help="Processes, the same on every load host.")] = 1,
    start_at: Annotated[float | None, Option(help="Unix time at which all hosts begin the warm-up.")] = None,
    audit: Annotated[bool, Option("--audit", help="Also record what `dejima history check` needs.")] = False,
    retry: Retries = False,
    burst: BurstText = None,
    hot_zone_rate: HotZoneRate = LOAD.hot_zone_rate,
    hot_zone_rejected_percent: HotZoneRejectedPercent = LOAD.hot_zone_rejected_percent,
) -> None:
    """Send this host's part of a load to a running cluster, and record its history."""
    from dejima.verification.bench.load import run_shards
    from dejima.verification.bench.workload import Shard

    if host_index >= host_count:
        raise BenchmarkError(f"--host-index {host_index} must be below --host-count {host_count}")
    if host_count > 1 and start_at is None:
        raise BenchmarkError(
            f"--host-count {host_count} requires --start-at, so that the hosts' loads overlap"
        )
    shards = [Shard(host_index * processes + index, host_count * processes) for index in range(processes)]
    load = Load(
        0.0 if clients else rate,
        clients,
        duration,
        warmup,
        timeout,
        seed,
        audit,
        audit or retry,
        retry,
        _parse_burst(burst),
        hot_zone_rate,
        hot_zone_rejected_percent,
    )
    with run_shards(directory, history_directory, load, shards, start_at) as running_load:
        print(
            f"measuring from Unix time {running_load.start_time + warmup:.3f} for {duration:g} s", flush=True
        )


@app.command("monitor")
def monitor_host(
    directory: GeneratedDirectory,
    history_directory: Annotated[Path, Argument(help="Receives a new file of samples.")],
    duration: Annotated[float, Option(min=0, help="Seconds to record; cover the whole load.")],
) -> None:
    """Record the CPU time, memory and log size of this host's nodes, for `report`."""
    from dejima.verification.bench.resources import record_usage

    with record_usage(directory, history_directory, {}):
        time.sleep(duration)


@app.command("report")
def run_report(
    directory: GeneratedDirectory,
    history_directories: Annotated[
        list[Path], Argument(help="One for each load that the cluster took. The last is reported.")
    ],
    json_file: JsonFile = None,
    bucket_ms: BucketMs = 1000,
    split_peer: Annotated[
        str | None, Option(help="Divide the timeline by this peer's part in each write.")
    ] = None,
    fault_window: Annotated[
        list[str] | None,
        Option(metavar="NODE:AT:SECONDS", help="Report the phases of a fault from outside; repeatable."),
    ] = None,
    region_index: RegionIndex = None,
) -> None:
    """Merge the shards of a load, verify the running cluster against them and report."""
    from dejima.verification.bench.display import publish_report
    from dejima.verification.bench.fault_impact import summarize_windows
    from dejima.verification.bench.history import read_history
    from dejima.verification.bench.runs import create_report

    windows = [_parse_interval("--fault-window", text, FaultWindow) for text in fault_window or ()]
    report = create_report(directory, history_directories, bucket_ms / 1000, split_peer, region_index)
    if windows:
        report["fault_windows"] = list(summarize_windows(read_history(history_directories[-1]), windows))
    publish_report(report, json_file)


@app.command("merge")
def merge_region_reports(files: RegionReports, json_file: JsonFile = None) -> None:
    """Merge the results of `report --region-index` for all regions."""
    from dejima.verification.bench.display import publish_report
    from dejima.verification.bench.merging import merge_reports, read_region_reports

    publish_report(merge_reports(read_region_reports(files, "classes")), json_file)


@app.command("inventory")
def print_inventory(
    directory: GeneratedDirectory,
    hosts: Annotated[
        list[str],
        Argument(
            help="Each is ADDRESS, or ADDRESS=SPEED with a relative speed. A region gets consecutive ones."
        ),
    ],
    data_directory: Annotated[str | None, Option(help="The `data_directory` of every host.")] = None,
) -> None:
    """Print an inventory for `dejima cluster place` that balances Gimlet's load over the hosts."""
    import tomli_w

    from dejima.verification.bench.gimlet.inventory import create_inventory

    if not isinstance(parameters := read_parameters(directory), GimletParameters):
        raise BenchmarkError(f"{directory} was not generated by `dejima bench gimlet`")
    print(tomli_w.dumps(create_inventory(parameters, hosts, data_directory)), end="")


@app.command("sweep")
def run_sweep(
    directory: GeneratedDirectory,
    rate: Annotated[float, Option(min=1, help="The first rate to try.")] = 200,
    p99_limit_ms: Annotated[float, Option(min=0, help="The p99 that a rate must stay under.")] = 100,
    duration: Duration = LOAD.duration_seconds,
    warmup: Warmup = LOAD.warmup_seconds,
    seed: Seed = LOAD.seed,
    json_file: JsonFile = None,
    plot: Annotated[
        Path | None, Option(help="Draw latency against load into this .svg or .png file.")
    ] = None,
) -> None:
    """Find the highest rate that keeps p99 under a limit. Each rate is a verified run on a new cluster."""
    from importlib.util import find_spec

    from dejima.verification.bench.display import require_verified, save_report
    from dejima.verification.bench.report import Report
    from dejima.verification.bench.runs import run_benchmark
    from dejima.verification.bench.sweep import draw_plot, get_worst_p99, sweep_rates

    if plot is not None and find_spec("matplotlib") is None:
        raise BenchmarkError("--plot requires matplotlib; install dejima-peer[plot]")
    parameters = read_parameters(directory)

    def measure_rate(rate: float) -> Report:
        report = run_benchmark(parameters, Load(rate, 0, duration, warmup, seed=seed))
        require_verified(report)
        print(f"{rate:g}/s: p99 {get_worst_p99(report):.1f} ms, {report['committed_per_second']} commits/s")
        return report

    sweep = sweep_rates(measure_rate, rate, p99_limit_ms)
    print(f"highest rate with p99 under {p99_limit_ms:g} ms: {sweep['highest_rate']:g}/s")
    save_report(sweep, json_file)
    if plot is not None:
        draw_plot(sweep, plot)


def _run_locally(
    parameters: Parameters,
    load: Load,
    directory: Path | None,
    generate_only: bool,
    process_count: int,
    fault: Fault | None,
    round_trip_ms: float,
    bucket_ms: int,
    json_file: Path | None,
    *,
    has_random_pauses: bool = False,
    outages: Sequence[Fault] = (),
) -> None:
    from dejima.verification.bench.benchmarks import generate_directory
    from dejima.verification.bench.display import publish_report
    from dejima.verification.bench.runs import run_benchmark

    if generate_only:
        if directory is None:
            raise BenchmarkError("--generate-only requires --directory")
        if round_trip_ms:
            raise BenchmarkError("--round-trip-ms applies to a whole run, and not to --generate-only")
        return generate_directory(parameters, directory)
    report = run_benchmark(
        parameters,
        load,
        directory=directory,
        process_count=process_count,
        fault=fault,
        has_random_pauses=has_random_pauses,
        outages=outages,
        bucket_seconds=bucket_ms / 1000,
        round_trip_ms=round_trip_ms,
    )
    publish_report(report, json_file)


def _parse_settings(texts: list[str] | None) -> SettingValues:
    values = dict(text.partition("=")[::2] for text in texts or ())
    try:
        settings = msgspec.convert(values, Settings, strict=False)
    except msgspec.ValidationError as error:
        raise BenchmarkError(f"--setting: {error}") from None
    return {name: getattr(settings, name) for name in values}


def _parse_interval(option: str, text: str, interval_type: type[Interval]) -> Interval:
    names = interval_type.__struct_fields__
    try:
        return msgspec.convert(dict(zip(names, text.split(":"), strict=True)), interval_type, strict=False)
    except (ValueError, msgspec.ValidationError):
        raise BenchmarkError(f"{option} {text} must be {names[0].upper()}:AT:SECONDS") from None


def _parse_burst(text: str | None) -> Burst | None:
    burst = _parse_interval("--burst", text, Burst) if text else None
    if burst and not 0 < burst.factor <= MAX_BURST_FACTOR:
        raise BenchmarkError(f"--burst {text} must have a FACTOR above 0 and at most {MAX_BURST_FACTOR}")
    return burst


def _parse_fault(text: str | None, delay_ms: float, load: Load) -> Fault | None:
    if not text:
        return None
    try:
        kind, node, at_seconds, duration_seconds, *voters = text.split(":")
        fault = Fault(
            FaultKind(kind), node, float(at_seconds), float(duration_seconds), tuple(voters), delay_ms
        )
    except ValueError:
        raise BenchmarkError(
            f"--fault {text} must be KIND:NODE:AT:SECONDS, where KIND is one of {', '.join(FaultKind)}"
        ) from None
    if not 0 <= fault.at_seconds <= fault.at_seconds + fault.duration_seconds <= load.duration_seconds:
        raise BenchmarkError(f"--fault {text} must begin and end within --duration {load.duration_seconds:g}")
    return fault
