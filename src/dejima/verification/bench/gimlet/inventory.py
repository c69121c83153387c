"""Writes an inventory that gives each region its own hosts and balances their expected CPU time."""

import math
from collections import defaultdict
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from dejima.verification.bench.directory import Document, list_witness_names
from dejima.verification.bench.gimlet.topology import create_region
from dejima.verification.bench.gimlet.workload import GimletWorkload
from dejima.verification.bench.parameters import BenchmarkError, GimletParameters, Load, Profile
from dejima.verification.bench.workload import SHARED_CLASSES, Shard, sample_operations

SAMPLE_OPERATION_COUNT = 5000
IDLE_COST = 25.0
"""Costs are estimates, in units of one participation in a commit."""
REQUEST_COST = 0.5
COORDINATOR_COST_PER_PEER = 0.3
WITNESS_COST = 0.4
DISPATCHER_FACTOR = 1.5
"""A dispatcher forwards to many peers, and its queueing delays every write."""
AIRPORT_FACTOR = 2.8
"""The airport also coordinates the delegated hot writes. See journal/time-table-machines.md."""


def create_inventory(parameters: GimletParameters, hosts: list[str], data_directory: str | None) -> Document:
    """Divide `hosts`, each of the form ADDRESS or ADDRESS=SPEED, among the regions in their order."""
    speeds = dict(map(_parse_host, hosts))
    region_count = parameters.region_count
    min_host_count = region_count * len(list_witness_names(0))
    if len(speeds) < max(len(hosts), min_host_count):
        raise BenchmarkError(f"{region_count=} requires at least {min_host_count} hosts, all distinct")
    options = {"data_directory": data_directory} if data_directory else {}
    tables = {}
    for index in range(region_count):
        region_speeds = dict(Shard(index, region_count).select_items(list(speeds.items())))
        for host, nodes in _assign_nodes(parameters, index, region_speeds).items():
            tables[host] = {"nodes": nodes, **options}
    return {"hosts": tables}


def _parse_host(text: str) -> tuple[str, float]:
    address, separator, speed_text = text.partition("=")
    with suppress(ValueError):
        if 0 < (speed := float(speed_text) if separator else 1.0) < math.inf:
            return address, speed
    raise BenchmarkError(f"the speed in host {text!r} must be a positive number")


def _assign_nodes(
    parameters: GimletParameters, region_index: int, speeds: dict[str, float]
) -> dict[str, list[str]]:
    """In descending order of cost, give each node to the host that is least busy with it.

    No two witnesses share a host.
    """
    costs, witnesses = _estimate_costs(parameters, region_index), list_witness_names(region_index)
    nodes: dict[str, list[str]] = {host: [] for host in speeds}
    for name in sorted(costs, key=lambda name: -costs[name]):
        utilizations = {
            host: sum(costs[each] for each in (name, *names)) / speeds[host]
            for host, names in nodes.items()
            if name not in witnesses or set(names).isdisjoint(witnesses)
        }
        nodes[min(utilizations, key=utilizations.__getitem__)].append(name)
    return nodes


def _estimate_costs(parameters: GimletParameters, region_index: int) -> dict[str, float]:
    region, witnesses = create_region(parameters, region_index), list_witness_names(region_index)
    minimal = replace(parameters, profile=Profile.MINIMAL)  # Its routes are known without a cluster.
    workload = GimletWorkload(minimal, Shard(region_index, parameters.region_count), Random(0), Load())
    costs: defaultdict[str, float] = defaultdict(lambda: IDLE_COST)
    for operation in sample_operations(workload, SAMPLE_OPERATION_COUNT):
        costs[operation.route[0]] += REQUEST_COST
        if operation.latency_class in SHARED_CLASSES:
            costs[operation.route[0]] += COORDINATOR_COST_PER_PEER * len(operation.route)
            for name in (*operation.route, *witnesses):
                costs[name] += WITNESS_COST if name in witnesses else 1
    for dispatcher in region.dispatchers:
        costs[dispatcher.name] *= DISPATCHER_FACTOR
    costs[region.airport.name] *= AIRPORT_FACTOR
    return {name: costs[name] for name in (*witnesses, *(member.name for member in region.members))}
