"""Writes an inventory that gives each region its own hosts and balances their expected CPU time."""

from collections import defaultdict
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
WITNESS_COST = 0.3
DISPATCHER_FACTOR = 1.5
"""A dispatcher forwards to many peers, and its queueing delays every write."""


def create_inventory(parameters: GimletParameters, hosts: list[str], data_directory: str | None) -> Document:
    """Divide `hosts` among the regions in their order."""
    region_count = parameters.region_count
    min_host_count = region_count * len(list_witness_names(0))
    if len(set(hosts)) < max(len(hosts), min_host_count):
        raise BenchmarkError(f"{region_count=} requires at least {min_host_count} hosts, all distinct")
    options = {"data_directory": data_directory} if data_directory else {}
    tables = {}
    for index in range(region_count):
        region_hosts = Shard(index, region_count).select_items(hosts)
        for host, nodes in _assign_nodes(parameters, index, region_hosts).items():
            tables[host] = {"nodes": nodes, **options}
    return {"hosts": tables}


def _assign_nodes(parameters: GimletParameters, region_index: int, hosts: list[str]) -> dict[str, list[str]]:
    """Give each node to the least loaded host: first the witnesses, so that they share none, then by cost."""
    costs, witnesses = _estimate_costs(parameters, region_index), list_witness_names(region_index)
    nodes: dict[str, list[str]] = {host: [] for host in hosts}
    for name in sorted(costs, key=lambda name: (name not in witnesses, -costs[name])):
        min(nodes.values(), key=lambda names: sum(map(costs.__getitem__, names))).append(name)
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
    return {name: costs[name] for name in (*witnesses, *(member.name for member in region.members))}
