"""Measures how the cost of a commit and the state of a node depend on the size of the alliance."""

import gc
import sys
from types import FunctionType, ModuleType, SimpleNamespace
from typing import NamedTuple

from dejima.config.model import Alliance
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Heartbeat
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.clients import Clients
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.database import ObservedDatabase
from dejima.verification.simulation.layout import GroupLayout, Layout, PeerLayout
from dejima.verification.simulation.privacy import PrivacyChecker
from dejima.verification.simulation.progress import check_no_timeouts, wait_until_trimmed
from dejima.verification.simulation.safety import check_copies, check_safety
from dejima.verification.simulation.scans import SimulatedScanRunner
from dejima.verification.simulation.schema import STATE_QUERY, build_alliance, open_databases
from dejima.verification.simulation.state import ITEMS_PER_ZONE, get_item_id

_DISPATCHERS_PER_REGION = 5
_WRITES_PER_REGION = 100
_ROAMING_INTERVAL = 20
"""One write in this many crosses into the next region."""
_TRAFFIC_SECONDS = 1.0
_IDLE_SECONDS = 600.0
_BOOKING_ZONE, _ROAMING_ZONE, _DISPATCHER_ZONE = range(3)


class ScaleResult(NamedTuple):
    """The message counts exclude heartbeats, which a peer sends at a constant rate."""

    peer_count: int
    witness_count: int
    commit_count: int
    startup_messages_per_peer: float
    messages_per_commit: float
    idle_message_count: int
    heartbeats_per_peer_second: float
    max_peer_state_bytes: int
    max_witness_state_bytes: int


def measure_alliance(region_count: int, seed: int) -> ScaleResult:
    """Run the same traffic in each of `region_count` regions, check every promise, and report the costs."""
    layout = _build_layout(region_count)
    cluster = Cluster(build_alliance(layout), open_databases(layout), STATE_QUERY, seed)
    cluster.network.observers.append(PrivacyChecker(layout).check_packet)
    clients, message_counts = Clients(cluster), cluster.network.message_counts

    def count_messages() -> int:
        return message_counts.total() - message_counts[Heartbeat.__name__]

    cluster.start_processes()
    wait_until_trimmed(cluster, clients)
    startup_count = count_messages()

    for region in range(region_count):
        _schedule_writes(cluster, clients, region)
    cluster.scheduler.run_for(_TRAFFIC_SECONDS)
    wait_until_trimmed(cluster, clients)
    active_count, active_heartbeat_count = count_messages(), message_counts[Heartbeat.__name__]
    cluster.scheduler.run_for(_IDLE_SECONDS)
    idle_heartbeat_count = message_counts[Heartbeat.__name__] - active_heartbeat_count

    check_no_timeouts(cluster, clients)
    check_safety(layout, cluster, clients.transactions)
    check_copies(cluster)
    commit_count = sum(entry.status is Status.COMMITTED for entry in clients.transactions.values())
    sizes = {
        name: _measure_state(process.node, cluster.alliance) for name, process in cluster.processes.items()
    }
    return ScaleResult(
        peer_count=len(cluster.peers),
        witness_count=len(cluster.witnesses),
        commit_count=commit_count,
        startup_messages_per_peer=startup_count / len(cluster.peers),
        messages_per_commit=(active_count - startup_count) / commit_count,
        idle_message_count=count_messages() - active_count,
        heartbeats_per_peer_second=idle_heartbeat_count / len(cluster.peers) / _IDLE_SECONDS,
        max_peer_state_bytes=max(sizes[name] for name in cluster.peers),
        max_witness_state_bytes=max(sizes[name] for name in cluster.witnesses),
    )


def _list_peers(region: int, index: int) -> list[str]:
    """Return the app, the dispatcher and the two fleets that serve one booking."""
    return [f"{role}_{region:04}_{index}" for role in ("app", "dispatcher", "fleet", "partner")]


def _build_layout(region_count: int) -> Layout:
    """Roaming groups form a ring: each joins dispatcher 0 of a region and dispatcher 1 of the next."""
    peers: dict[str, PeerLayout] = {}
    groups: list[GroupLayout] = []
    for region in range(region_count):
        dispatchers = []
        for index in range(_DISPATCHERS_PER_REGION):
            app, dispatcher, fleet, partner = names = _list_peers(region, index)
            peers |= dict.fromkeys(names, PeerLayout(witness_set_index=region))
            dispatchers.append(dispatcher)
            groups += [
                GroupLayout((dispatcher, other), (_BOOKING_ZONE, _ROAMING_ZONE)) for other in (app, fleet)
            ]
            groups += [GroupLayout((other, partner), (_BOOKING_ZONE,)) for other in (dispatcher, fleet)]
        groups.append(GroupLayout(tuple(dispatchers), (_DISPATCHER_ZONE,)))
        next_dispatcher = _list_peers((region + 1) % region_count, 1)[1]
        groups.append(GroupLayout((dispatchers[0], next_dispatcher), (_ROAMING_ZONE,)))
    return Layout({f"g{index:06}": group for index, group in enumerate(groups)}, peers, (3,) * region_count)


def _schedule_writes(cluster: Cluster, clients: Clients, region: int) -> None:
    for index in range(_WRITES_PER_REGION):
        zone = _BOOKING_ZONE if index % _ROAMING_INTERVAL else _ROAMING_ZONE
        app = _list_peers(region, index % _DISPATCHERS_PER_REGION)[0]
        transaction = clients.create_transaction(app, [UpdateItem(get_item_id(zone, index % ITEMS_PER_ZONE))])
        delay = cluster.random.uniform(0, _TRAFFIC_SECONDS)
        cluster.scheduler.schedule(delay, clients.submit_transaction, transaction)


def _measure_state(node: object, alliance: Alliance) -> int:
    """Return the bytes reachable from `node`, without code, its database and the parsed alliance.toml."""
    alliance = getattr(node, "alliance", alliance)
    visited = set(
        map(
            id, [alliance, alliance.peers, alliance.groups, alliance.witness_sets, alliance.witness_locations]
        )
    )
    pending, byte_count = [node], 0
    while pending:
        value = pending.pop()
        if id(value) not in visited and not isinstance(
            value, type | ModuleType | FunctionType | ObservedDatabase | SimpleNamespace | SimulatedScanRunner
        ):
            visited.add(id(value))
            byte_count += sys.getsizeof(value)
            pending += gc.get_referents(value)
    return byte_count
