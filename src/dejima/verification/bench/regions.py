"""Selects what one region's report or check reads. A `region_index` of None selects the whole alliance."""

from pathlib import Path

from dejima.verification.bench.gimlet.topology import create_region
from dejima.verification.bench.history import History, read_history
from dejima.verification.bench.parameters import BenchmarkError, GimletParameters, Parameters
from dejima.verification.bench.workload import Shard


def count_regions(parameters: Parameters) -> int:
    return parameters.region_count if isinstance(parameters, GimletParameters) else 1


def list_region_peers(parameters: Parameters, region_index: int | None) -> set[str] | None:
    """Return None for all peers."""
    if region_index is None or not isinstance(parameters, GimletParameters):
        return None
    return {member.name for member in create_region(parameters, region_index).members}


def read_histories(
    parameters: Parameters, directories: list[Path], region_index: int | None
) -> list[History]:
    """Return, for each load, the shards that own the region's vehicles."""
    if region_index is None:
        return [read_history(directory) for directory in directories]
    if region_index >= (region_count := count_regions(parameters)):
        raise BenchmarkError(f"--region-index {region_index} must be below {region_count=}")
    return [read_history(directory, Shard(region_index, region_count)) for directory in directories]


def read_roaming_histories(
    parameters: Parameters, directories: list[Path], region_index: int | None
) -> list[History]:
    """Return the shards of the next region, whose roaming bookings also affect this region's apps."""
    if region_index is None or (region_count := count_regions(parameters)) == 1:
        return []
    return read_histories(parameters, directories, (region_index + 1) % region_count)
