"""Old and empty disks, and the operator who resynchronizes a fenced peer."""

from typing import TypeVar

from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.process import PeerProcess, WitnessProcess

Backup = TypeVar("Backup")

_STATUS_POLL_SECONDS = 0.25


class DiskFaults:
    """Each fault takes the name of any node, and draws another node if that one is of the wrong kind."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._random = cluster.random
        self._peer_backups = {name: [peer.create_backup()] for name, peer in cluster.peers.items()}
        self._witness_backups = {
            name: [witness.log.copy_durable_state()] for name, witness in cluster.witnesses.items()
        }
        self._restored_witness: WitnessProcess | None = None
        self._rolled_back_peer: PeerProcess | None = None

    def create_backup(self, name: str) -> None:
        if name in self._cluster.peers:
            self._peer_backups[name].append(self._cluster.peers[name].create_backup())
        else:
            self._witness_backups[name].append(self._cluster.witnesses[name].log.copy_durable_state())

    def restore_witness_log(self, name: str) -> None:
        """Only one witness at a time is without its data."""
        previous = self._restored_witness
        if previous is not None and (previous.node is None or previous.node.is_recovering):
            name = previous.name
        elif name not in self._cluster.witnesses:
            name = self._random.choice(list(self._cluster.witnesses))
        self._restored_witness = self._cluster.witnesses[name]
        self._restored_witness.restore_log(self._draw_backup(self._witness_backups[name]))

    def restore_peer_database(self, name: str) -> None:
        if (peer := self._select_peer(name)).name in self._cluster.replicas:
            return
        backup = self._draw_backup(self._peer_backups[peer.name])
        peer.restore_database(backup, fold_log=self._random.random() < 0.5)

    def roll_back_peer(self, name: str) -> None:
        """At most one peer in a run loses both its database and its log."""
        if self._rolled_back_peer is not None:
            return
        if (peer := self._select_peer(name)).name in self._cluster.replicas:
            return
        self._rolled_back_peer = peer
        backup = self._draw_backup(self._peer_backups[peer.name])
        self._peer_backups[peer.name] = [backup]
        peer.restore_database_and_log(backup)
        if self._random.random() < 0.25:
            self.resynchronize_peer(peer)
        else:
            self._resynchronize_when_fenced(peer)

    def _resynchronize_when_fenced(self, peer: PeerProcess) -> None:
        if peer.has_state("fenced"):
            self._cluster.scheduler.coverage["peer.fenced"] += 1
            self.resynchronize_peer(peer)
        else:
            self._cluster.scheduler.schedule(self._random.random(), self._resynchronize_when_fenced, peer)

    def resynchronize_peer(self, peer: PeerProcess) -> None:
        self._cluster.scheduler.coverage["peer.resynchronizations"] += 1
        peer.resynchronize()
        self._peer_backups[peer.name] = [peer.create_backup()]
        self._match_keys_when_required(peer)

    def repeat_resynchronization(self, peer: PeerProcess) -> None:
        """Use both options that a fence reason can ask for."""
        peer.resynchronize(matches_keys=True, may_lose_keys=True)
        self._peer_backups[peer.name] = [peer.create_backup()]

    def _match_keys_when_required(self, peer: PeerProcess) -> None:
        """Repeat the resynchronization with `matches_keys` only if the peer's fence reason asks for it."""
        if peer.has_state("fenced") and "--match-keys" in peer.get_status().fence_reason:
            self._cluster.scheduler.coverage["peer.resynchronizations_with_matched_keys"] += 1
            peer.resynchronize(matches_keys=True)
            self._peer_backups[peer.name] = [peer.create_backup()]
        elif not peer.has_state("ready"):
            self._cluster.scheduler.schedule(_STATUS_POLL_SECONDS, self._match_keys_when_required, peer)

    def _select_peer(self, name: str) -> PeerProcess:
        peers = self._cluster.peers
        return peers.get(name) or self._random.choice(list(peers.values()))

    def _draw_backup(self, backups: list[Backup]) -> Backup:
        """Prefer the latest backup, whose age is the hardest to detect."""
        return backups[-1] if self._random.random() < 0.5 else self._random.choice(backups)
