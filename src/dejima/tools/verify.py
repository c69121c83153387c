"""Has running peers compare their shared tables with the other members of their groups."""

import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path

import msgspec

from dejima.config.model import Group
from dejima.engine.copies.comparison import TableReport
from dejima.protocol.interface import PeerStatus
from dejima.server.verification.responder import (
    MAX_BATCH_GROUP_COUNT,
    MAX_SESSION_COUNT,
    SILENCE_TIMEOUT_SECONDS,
)
from dejima.tools.alliance_cache import load_cached_alliance
from dejima.tools.credentials import is_deployment
from dejima.tools.endpoints import find_endpoints
from dejima.tools.manifest import ClusterError, read_manifest
from dejima.tools.progress import ProgressLog
from dejima.tools.replicas import is_peer_stopped
from dejima.tools.status import Endpoint, Endpoints, fetch_body

MIN_CONCURRENT_INITIATOR_COUNT = 8
INITIATOR_ROUND_COUNT = 16
STATUS_INTERVAL_SECONDS = 1.0


class Report(msgspec.Struct):
    tables: list[TableReport] = []
    stopped_peers: list[str] = []

    @property
    def differences(self) -> list[str]:
        """One line per differing row, and per table that could not be compared. Empty means verified."""
        errors = [f"{table.table} is not verified: {table.error}" for table in self.tables if table.error]
        errors += [
            f"{table.table} is not verified at the suspended {', '.join(table.suspended_members)}"
            for table in self.tables
            if table.suspended_members
        ]
        return [line for table in self.tables for line in table.differences] + errors

    @property
    def table_count(self) -> int:
        return len(self.tables)


def verify_alliance(directory: Path, peers: set[str] | None = None) -> Report:
    """Verify every group of a cluster, or the groups of the deployed peers in `directory`.

    `peers` selects the groups whose first member is one of them.
    """
    alliance, endpoints = load_cached_alliance(directory), find_endpoints(directory)
    report = Report(stopped_peers=[] if is_deployment(directory) else _list_stopped_peers(directory))
    groups = {
        name: group for name, group in alliance.groups.items() if peers is None or group.members[0] in peers
    }
    offline = {
        name: group for name, group in groups.items() if set(group.members) & set(report.stopped_peers)
    }
    if offline:
        from dejima.tools.offline_copies import compare_offline_groups

        report.tables += compare_offline_groups(directory, alliance, offline)
    online = {name: group for name, group in groups.items() if name not in offline}
    assignment = _assign_groups(online, endpoints)
    with (
        ProgressLog("Comparing copies", sum(map(len, assignment.values())), "groups") as progress,
        ThreadPoolExecutor(
            max(MIN_CONCURRENT_INITIATOR_COUNT, len(assignment) // INITIATOR_ROUND_COUNT)
        ) as pool,
    ):
        verify_groups = partial(_verify_groups, endpoints, progress.count_item)
        for tables in pool.map(verify_groups, assignment, assignment.values()):
            report.tables += tables
    return report


def _verify_groups(
    endpoints: Endpoints, on_verified: Callable[[int], None], peer: str, groups: list[str]
) -> list[TableReport]:
    def verify_batch(start: int) -> Report:
        batch = groups[start : start + MAX_BATCH_GROUP_COUNT]
        report = verify_peer(endpoints, peer, batch)
        on_verified(len(batch))
        return report

    with ThreadPoolExecutor(MAX_SESSION_COUNT) as pool:
        reports = pool.map(verify_batch, range(0, len(groups), MAX_BATCH_GROUP_COUNT))
        return [table for report in reports for table in report.tables]


def verify_peer(endpoints: Endpoints, peer: str, groups: list[str]) -> Report:
    """Verify `groups` of `peer`, or all its groups if the list is empty."""
    endpoint, causes = endpoints[peer], []
    for url in (endpoint.url, *endpoint.standby_urls):
        report = _fetch_report(endpoint._replace(url=url, standby_urls=()), groups)
        if isinstance(report, Report):
            return report
        causes.append(report)
    raise ClusterError(f"{peer} cannot verify its groups: {'; '.join(causes)}")


def _fetch_report(replica: Endpoint, groups: list[str]) -> Report | str:
    """Scans can take any time, so wait for as long as `replica` answers status requests."""
    options = {"params": {"group": groups}, "timeout": None}
    with ThreadPool(1) as pool:  # Unlike an executor, it does not wait for its thread.
        request = pool.apply_async(fetch_body, ("/v1/verify", Report, replica), options)
        contact_time = time.monotonic()
        while True:
            request.wait(STATUS_INTERVAL_SECONDS)
            if request.ready():
                return request.get()
            if isinstance(status := fetch_body("/v1/status", PeerStatus, replica), PeerStatus):
                contact_time = time.monotonic()
            elif time.monotonic() - contact_time > SILENCE_TIMEOUT_SECONDS:
                return f"{replica.url} gives no status: {status}"


def _list_stopped_peers(directory: Path) -> list[str]:
    entries = read_manifest(directory).peers
    return [
        name
        for name in load_cached_alliance(directory).peers
        if name not in entries or is_peer_stopped(directory, name, entries[name])
    ]


def _assign_groups(groups: dict[str, Group], endpoints: Endpoints) -> dict[str, list[str]]:
    """Give each group to its member with the most groups, which has the most to scan."""
    groups_by_peer: dict[str, list[str]] = defaultdict(list)
    for name, group in groups.items():
        for member in endpoints.keys() & group.members:
            groups_by_peer[member].append(name)
    assignment, unassigned = {}, set(groups)
    for peer in sorted(groups_by_peer, key=lambda peer: (-len(groups_by_peer[peer]), peer)):
        if names := [name for name in groups_by_peer[peer] if name in unassigned]:
            assignment[peer] = names
            unassigned.difference_update(names)
    return assignment
