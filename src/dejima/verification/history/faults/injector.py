"""Injects and repairs each kind of fault."""

import resource
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from random import Random

from dejima.config.mysql_url import MYSQL_PREFIX
from dejima.config.peer import SQLITE_PREFIX
from dejima.tools import mysql, postgresql
from dejima.tools.cluster import get_mysql_directory, get_postgresql_directory
from dejima.tools.manifest import Manifest
from dejima.tools.plan import MIRROR_SUFFIX
from dejima.verification.history.faults.cluster import LocalCluster
from dejima.verification.history.faults.disks import DiskCopies
from dejima.verification.history.faults.kinds import (
    DATA_LOSS_KINDS,
    LINK_KINDS,
    MIRROR_KINDS,
    MULTI_NODE_KINDS,
    PARTITION_KINDS,
    SERVER_KINDS,
    WORKER_KINDS,
    FaultKind,
)
from dejima.verification.history.faults.relay import Link

MAX_RECOVERY_SECONDS = 1.5
EXIT_GRACE_SECONDS = 0.3
RANDOM_DELAYS_MS = (20, 50, 200, 500, 1000)
FILE_SIZE_LIMITS = (1, 1 << 18, 1 << 20)


def list_targets(kind: FaultKind, manifest: Manifest) -> list[str]:
    """Return the nodes that a fault of `kind` can name."""
    if kind in SERVER_KINDS:
        # MySQL has no process for each connection.
        prefixes = (SQLITE_PREFIX, MYSQL_PREFIX) if kind is FaultKind.KILL_BACKEND else SQLITE_PREFIX
        return [name for name, peer in manifest.peers.items() if not peer.database_url.startswith(prefixes)]
    if kind in (*MIRROR_KINDS, *WORKER_KINDS):
        return list(manifest.peers)
    if kind in (*LINK_KINDS, *DATA_LOSS_KINDS):
        return [*manifest.witnesses, *manifest.peers]
    return list(manifest.nodes)


def list_affected_nodes(kind: FaultKind, node: str, manifest: Manifest) -> list[str]:
    """Return the nodes that a fault of `kind` at `node` strikes."""
    names = list_targets(kind, manifest) if kind in MULTI_NODE_KINDS else [node]
    if kind is not FaultKind.KILL_DATABASE:
        return names
    is_mysql = {name: manifest.peers[name].database_url.startswith(MYSQL_PREFIX) for name in names}
    return [name for name in names if is_mysql[name] == is_mysql[node]]


class FaultInjector:
    def __init__(self, cluster: LocalCluster, random: Random, delay_ms: float | None = None) -> None:
        """`delay_ms` is what a `delay` fault adds to a round trip; by default one of `RANDOM_DELAYS_MS`."""
        self._delays_ms = RANDOM_DELAYS_MS if delay_ms is None else (delay_ms,)
        self._cluster = cluster
        self._random = random
        self._copies = DiskCopies(cluster.run_directory.path / "disk-copies")

    def inject_fault(self, kind: FaultKind, node: str) -> AbstractContextManager[None]:
        """Entering the result injects the fault. Leaving repairs it without waiting for recovery."""
        cluster = self._cluster
        if kind in PARTITION_KINDS:
            return cluster.block_links(self._select_links(kind, node))
        if kind in DATA_LOSS_KINDS:
            return self._replace_disk(kind, node)
        match kind:
            case FaultKind.PAUSE:
                return cluster.pause_node(node)
            case FaultKind.DELAY:
                one_way_microseconds = round(self._random.choice(self._delays_ms) * 500)
                return cluster.delay_links(self._select_links(kind, node), one_way_microseconds)
            case FaultKind.FULL_DISK:
                return self._fail_writes(node)
            case FaultKind.KILL_TWICE:
                return self._kill_twice(node)
            case FaultKind.KILL_ALL:
                return cluster.stop_nodes(cluster.manifest.nodes)
            case FaultKind.KILL_DATABASE:
                return self._crash_database_server(node)
            case FaultKind.KILL_BACKEND | FaultKind.TERMINATE_BACKENDS:
                return self._end_backends(kind, node)
            case FaultKind.KILL_WORKER:
                return cluster.kill_worker(node)
            case FaultKind.PAUSE_WORKER:
                return cluster.pause_worker(node)
            case FaultKind.TERMINATE:
                return cluster.stop_nodes([node], signal.SIGTERM)
            case _:
                return cluster.stop_nodes([node])

    def save_disks(self, node: str) -> None:
        """Pause `node` to take the copies that a later `old-disk` or `old-mirror` fault can restore."""
        for is_mirror in (False, True) if node in self._cluster.manifest.peers else (False,):
            writer, directory = self._locate_disk(node, is_mirror)
            with self._cluster.pause_node(writer):
                self._copies.save_copy(directory)

    def _locate_disk(self, node: str, is_mirror: bool) -> tuple[str, Path]:
        """Return the node that writes the data or the mirror of `node`, and that directory."""
        manifest = self._cluster.manifest
        if is_mirror and node + MIRROR_SUFFIX not in manifest.mirrors:
            return node, Path(manifest.peers[node].mirror)
        writer = node + MIRROR_SUFFIX if is_mirror else node
        return writer, Path(manifest.nodes[writer].data_directory)

    def _select_links(self, kind: FaultKind, node: str) -> list[Link]:
        others = [other for other in self._cluster.linked_nodes if other != node]
        links = [] if kind is FaultKind.PARTITION_OUTBOUND else [(other, node) for other in others]
        links += [] if kind is FaultKind.PARTITION_INBOUND else [(node, other) for other in others]
        return self._random.sample(links, len(others)) if kind is FaultKind.PARTITION_PARTIAL else links

    @contextmanager
    def _replace_disk(self, kind: FaultKind, node: str) -> Iterator[None]:
        writer, directory = self._locate_disk(node, kind in MIRROR_KINDS)
        with self._cluster.stop_nodes([writer]):
            if kind in (FaultKind.OLD_DISK, FaultKind.OLD_MIRROR):
                self._copies.restore_copy(directory, self._random)
            else:
                self._copies.erase_directory(directory)
            yield

    @contextmanager
    def _kill_twice(self, node: str) -> Iterator[None]:
        with self._cluster.stop_nodes([node]):
            yield
        time.sleep(self._random.uniform(0, MAX_RECOVERY_SECONDS))
        with self._cluster.stop_nodes([node]):
            pass

    @contextmanager
    def _fail_writes(self, node: str) -> Iterator[None]:
        """Fail each write beyond a random file offset, and tear the one that crosses it.

        The limit ends before the restart, so a node that continues after a failed write can do harm.
        """
        pid = self._cluster.get_pid(node)
        max_offset = self._random.randrange(self._random.choice(FILE_SIZE_LIMITS))
        limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (max_offset, limits[1]))
        yield
        with suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
        time.sleep(EXIT_GRACE_SECONDS)
        self._cluster.restart_node(node)

    @contextmanager
    def _crash_database_server(self, node: str) -> Iterator[None]:
        entry = self._cluster.manifest.peers[node]
        if entry.database_url.startswith(MYSQL_PREFIX):
            mysql.stop_server(get_mysql_directory(entry), signal.SIGKILL)
            yield
            mysql.ensure_server(get_mysql_directory(entry))
        else:
            postgresql.stop_server(get_postgresql_directory(entry), "immediate")
            yield
            postgresql.create_database(get_postgresql_directory(entry), node)

    @contextmanager
    def _end_backends(self, kind: FaultKind, node: str) -> Iterator[None]:
        from dejima.verification.history.faults import backends

        url = self._cluster.manifest.peers[node].database_url
        end_backends = (
            backends.kill_backend if kind is FaultKind.KILL_BACKEND else backends.terminate_backends
        )
        if url.startswith(MYSQL_PREFIX):
            end_backends = backends.kill_mysql_connections
        # The number of backends must not change the later draws of the seeded schedule.
        end_backends(url, Random(self._random.random()))
        yield
