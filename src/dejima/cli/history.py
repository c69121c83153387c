"""`dejima history`: record what clients see under faults, and check it against the promises."""

import math
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from typer import Argument, Option

from dejima.cli.bench import (
    LOAD,
    GeneratedDirectory,
    HotZoneRate,
    HotZoneRejectedPercent,
    JsonFile,
    OutputDirectory,
    Rate,
    RegionIndex,
    RegionReports,
)
from dejima.verification.bench.parameters import (
    DatabaseKind,
    GimletParameters,
    Load,
    read_parameters,
    validate_load,
)
from dejima.verification.history.faults.kinds import FaultKind

MAX_DURATION_SECONDS = 1e7
SUSPENSION_TIMEOUT_SECONDS = 1.0
"""Shorter than many of the random faults."""
SMALL_GIMLET = GimletParameters(scale=0.001, app_count=2, dispatcher_count=2, fleet_count=4, sql_fraction=0.5)

app = typer.Typer(no_args_is_help=True, help="Check the promises on real processes under faults.")


@app.command("run")
def run_faults(
    faults: Annotated[int, Option(min=0, help="The number of random faults.")] = 50,
    seed: Annotated[int, Option(help="Seed of the faults and of the load.")] = 1,
    kind: Annotated[FaultKind | None, Option(help="Begin every round with a fault of this kind.")] = None,
    rate: Rate = 100,
    hot_zone_rate: HotZoneRate = 0,
    hot_zone_rejected_percent: HotZoneRejectedPercent = LOAD.hot_zone_rejected_percent,
    template: Annotated[
        Path | None,
        Option(help="Use the benchmark and the parameters of this directory, written by --generate-only."),
    ] = None,
    database: Annotated[DatabaseKind | None, Option(help="The members' databases.")] = None,
    suspension: Annotated[
        bool, Option("--suspension", help="Suspend a fleet of a Gimlet alliance after an outage of 1 s.")
    ] = False,
    directory: OutputDirectory = None,
    json_file: JsonFile = None,
) -> None:
    """Run an alliance, by default a small Gimlet, through random faults, and check its history."""
    from dejima.verification.bench.display import publish_verdict
    from dejima.verification.bench.promises import run_random_faults

    parameters = read_parameters(template) if template else SMALL_GIMLET
    parameters = msgspec.structs.replace(parameters, database=database or parameters.database)
    if suspension and not isinstance(parameters, GimletParameters):
        raise typer.BadParameter("--suspension requires a Gimlet alliance")
    if suspension:
        parameters = msgspec.structs.replace(
            parameters, suspension_timeout_seconds=SUSPENSION_TIMEOUT_SECONDS
        )
    load = Load(
        rate,
        duration_seconds=MAX_DURATION_SECONDS,
        warmup_seconds=0,
        seed=seed,
        is_audited=True,
        has_faults=True,
        hot_zone_rate=hot_zone_rate,
        hot_zone_rejected_percent=hot_zone_rejected_percent,
    )
    validate_load(parameters, load)
    publish_verdict(run_random_faults(parameters, load, faults, kind, directory, template), json_file)


@app.command("observe")
def observe_host(
    directory: GeneratedDirectory,
    history_directory: Annotated[Path, Argument(help="Receives a new file of observations.")],
    duration: Annotated[float, Option(min=0, help="Seconds of direct reads; 0 only searches the files.")] = 0,
) -> None:
    """Read this machine's databases directly, then search its nodes' files for private markers."""
    from dejima.verification.bench.benchmarks import list_counter_columns
    from dejima.verification.history.databases import create_database_readers, record_direct_reads
    from dejima.verification.history.files import open_recorder
    from dejima.verification.history.markers import scan_nodes

    readers = create_database_readers(directory, list_counter_columns(read_parameters(directory)))
    with open_recorder(history_directory) as record:
        record_direct_reads(list(readers.values()), duration, record)
        for scan in scan_nodes(directory):
            record(scan)


@app.command("fault")
def record_fault(
    history_directory: Annotated[Path, Argument(help="Receives a new file of observations.")],
    kind: Annotated[FaultKind, Argument(metavar="KIND", help="A --kind of `history run`.")],
    nodes: Annotated[list[str], Argument(help="The nodes that had the fault.")],
    start: Annotated[float, Option(help="The Unix time at which the fault began.")],
    end: Annotated[float, Option(help="The Unix time at which the nodes had recovered.")],
) -> None:
    """Record a fault from outside. `check` then accepts only the refusals that recorded faults explain."""
    from dejima.verification.history.files import open_recorder
    from dejima.verification.history.records import Fault

    if not 0 <= start <= end < math.inf:
        raise typer.BadParameter(f"--start {start} and --end {end} must be Unix times in ascending order")
    with open_recorder(history_directory) as record:
        for node in nodes:
            record(Fault(kind, node.partition(".")[0], start, end))


@app.command("check")
def check_history(
    directory: GeneratedDirectory,
    history_directories: Annotated[list[Path], Argument(help="One for each load that the cluster took.")],
    json_file: JsonFile = None,
    region_index: RegionIndex = None,
) -> None:
    """Check the histories of `dejima bench load --audit` against the promises and the running cluster."""
    from dejima.verification.bench.display import publish_verdict
    from dejima.verification.bench.promises import check_histories

    publish_verdict(check_histories(directory, history_directories, region_index), json_file)


@app.command("merge")
def merge_region_verdicts(files: RegionReports, json_file: JsonFile = None) -> None:
    """Merge the results of `check --region-index`, and check the order of commits across regions."""
    from dejima.verification.bench.display import publish_verdict
    from dejima.verification.bench.merging import merge_verdicts, read_region_reports

    publish_verdict(merge_verdicts(read_region_reports(files, "boundary_order")), json_file)
