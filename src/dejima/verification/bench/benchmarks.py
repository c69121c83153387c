"""Selects a benchmark's alliance, workload and checks by the type of its parameters."""

from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from sys import intern

from msgspec.structs import replace

from dejima.tools.progress import ProgressLog
from dejima.verification.bench import chain
from dejima.verification.bench.directory import add_peer_keys
from dejima.verification.bench.gimlet import alliance as gimlet_alliance
from dejima.verification.bench.gimlet import checks as gimlet_checks
from dejima.verification.bench.gimlet import counters as gimlet_counters
from dejima.verification.bench.gimlet.assignments import MEAN_RIDE_STEP_COUNT
from dejima.verification.bench.gimlet.bookings import BookingWorkload
from dejima.verification.bench.gimlet.hot_zone import HotZone
from dejima.verification.bench.gimlet.participants import Participants
from dejima.verification.bench.gimlet.templates import load_schema
from dejima.verification.bench.gimlet.topology import create_region, create_regions
from dejima.verification.bench.gimlet.workload import GimletWorkload
from dejima.verification.bench.history import History, Sample
from dejima.verification.bench.parameters import (
    BenchmarkError,
    GimletParameters,
    Load,
    Parameters,
    Profile,
    read_parameters,
    write_parameters,
)
from dejima.verification.bench.regions import count_regions, list_region_peers
from dejima.verification.bench.serial_order import create_version_increment
from dejima.verification.bench.verification import ClusterReader, check_outcome
from dejima.verification.bench.workload import (
    SHARED_CLASSES,
    LatencyClass,
    Operation,
    Route,
    Shard,
    Workload,
    sample_operations,
)
from dejima.verification.history.files import read_observations
from dejima.verification.history.records import CounterColumns, Fault, Increment

MIN_BUSY_REQUEST_FRACTION = 0.035
SAMPLE_REQUEST_COUNT = 20_000


def generate_directory(parameters: Parameters, directory: Path) -> None:
    """Write the benchmark's alliance into `directory`, which must be empty or absent."""
    if directory.exists() and any(directory.iterdir()):
        raise BenchmarkError(f"{directory} is not empty; name a new directory")
    if isinstance(parameters, GimletParameters):
        gimlet_alliance.write_alliance(parameters, directory)
    else:
        chain.write_alliance(parameters, directory)
    if parameters.http_worker_count:
        for peer in list_busy_origins(parameters):
            add_peer_keys(directory, peer, {"http_workers": parameters.http_worker_count})
    write_parameters(directory, parameters)


def list_busy_origins(parameters: Parameters) -> list[str]:
    """Return the peers that get at least `MIN_BUSY_REQUEST_FRACTION` of one region's client requests."""
    region_count = count_regions(parameters)
    request_counts = Counter(
        operation.route[0]
        for index in range(region_count)
        for operation in _sample_shard(parameters, Shard(index, region_count))
    )
    min_count = MIN_BUSY_REQUEST_FRACTION * SAMPLE_REQUEST_COUNT
    return sorted(peer for peer, count in request_counts.items() if count >= min_count)


def estimate_write_rate(load: Load) -> float:
    """Return the shared writes per second of an open loop, with the rides of its hot zone."""
    return load.rate + load.hot_zone_rate * MEAN_RIDE_STEP_COUNT


def estimate_interactive_rates(
    parameters: Parameters, shard: Shard, rate: float, hot_zone_rate: float
) -> dict[str, float]:
    """Return the interactive transactions per second that `shard` of a load at `rate` sends each origin."""
    if not (isinstance(parameters, GimletParameters) and parameters.sql_fraction):
        return {}
    operations = list(_sample_shard(parameters, shard))
    shared_count = sum(operation.latency_class in SHARED_CLASSES for operation in operations)
    counts = Counter(
        operation.route[0]
        for operation in operations
        if operation.uses_sql_port and operation.latency_class is not LatencyClass.READ
    )
    rates = {peer: rate / shard.count * count / shared_count for peer, count in counts.items()}
    if hot_zone_rate:
        zone = HotZone(create_region(parameters, 0), parameters.skew)
        booking_rate = hot_zone_rate / max(1, shard.count / parameters.region_count)
        for peer, write_rate in zone.estimate_write_rates(booking_rate).items():
            rates[peer] = rates.get(peer, 0.0) + write_rate * parameters.sql_fraction
    return rates


def list_member_statements(parameters: Parameters) -> dict[str, set[str]]:
    """Return the SQL that a client may send to each member's SQL port."""
    regions = create_regions(parameters) if isinstance(parameters, GimletParameters) else []
    return {
        member.name: set().union(*load_schema(member.schema)["statements"].values())
        for region in regions
        for member in (*region.apps, *region.fleets)
    }


def _sample_shard(parameters: Parameters, shard: Shard) -> Iterator[Operation]:
    if isinstance(parameters, GimletParameters):
        parameters = replace(parameters, profile=Profile.MINIMAL)  # Its routes are known without a cluster.
    return sample_operations(create_workload(parameters, shard, 0), SAMPLE_REQUEST_COUNT)


def create_workload(parameters: Parameters, shard: Shard, seed: int, load: Load | None = None) -> Workload:
    """`load` is needed only for its hot zone."""
    random = Random(f"operations {seed} {shard.index}")
    if isinstance(parameters, GimletParameters):
        if parameters.booking_dispatcher:
            return BookingWorkload(parameters, shard, random)
        return GimletWorkload(parameters, shard, random, load or Load())
    return chain.ChainWorkload(parameters, random)


def list_counter_columns(parameters: Parameters, region_index: int | None = None) -> CounterColumns:
    if isinstance(parameters, GimletParameters):
        return gimlet_counters.list_counter_columns(parameters, region_index)
    return chain.list_counter_columns(parameters)


def list_increments(parameters: Parameters, write: Sample, route: Route) -> list[Increment]:
    if isinstance(parameters, GimletParameters):
        return list(gimlet_counters.list_increments(write, route))
    return [create_version_increment(column.name, write, route) for column in chain.list_counters(parameters)]


def find_violations(
    directory: Path,
    histories: list[History],
    region_index: int | None,
    participants: Participants | None = None,
) -> list[str]:
    """Compare the idle cluster in `directory` with `histories`, which must hold every load that it took."""
    from dejima.tools.verify import verify_alliance

    parameters = read_parameters(directory)
    with ThreadPoolExecutor() as executor:
        comparison = executor.submit(verify_alliance, directory, list_region_peers(parameters, region_index))
        writes, violations = _read_writes(histories)
        reader = ClusterReader(directory)
        if isinstance(parameters, GimletParameters):
            violations += gimlet_checks.check_writes(
                parameters, reader, writes, region_index, _list_faulty_nodes(parameters, histories)
            )
        else:
            violations += chain.check_writes(parameters, reader, writes)
        if participants:
            violations += participants.check_routes(histories)
        return violations + comparison.result().differences


def _list_faulty_nodes(parameters: GimletParameters, histories: list[History]) -> set[str]:
    """Return the nodes with a recorded fault, if claims avoid absent members."""
    paths = (path for history in histories for path in history.sample_paths)
    directories = {path.parent for path in paths} if parameters.suspension_timeout_seconds else set()
    observations = (each for directory in directories for each in read_observations(directory))
    return {each.member for each in observations if isinstance(each, Fault)}


def _read_writes(histories: list[History]) -> tuple[list[Sample], list[str]]:
    """Return the writes without their transaction ids, and the violations that single samples show."""
    writes: list[Sample] = []
    violations: list[str] = []
    shard_offset = 0
    sample_count = sum(summary.sample_count for history in histories for summary in history.summaries)
    with ProgressLog("Reading the history", sample_count, "operations") as progress:
        for history in histories:
            for sample in history.read_samples():
                progress.count_item()
                violations += check_outcome(sample)
                if sample.latency_class is not LatencyClass.READ:
                    sample.shard_index += shard_offset  # The checks compare times only within one shard.
                    sample.kind, sample.origin, sample.transaction_id = (
                        intern(sample.kind),
                        intern(sample.origin),
                        "",
                    )
                    writes.append(sample)
            shard_offset += len(history.summaries)
    return writes, violations
