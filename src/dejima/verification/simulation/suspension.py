"""A simulated run with suspendable members, whose outages outlast the timeout of their suspension."""

import logging
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from itertools import chain
from random import Random

from msgspec import structs

from dejima.config.model import Alliance, Suspension
from dejima.protocol.messages import CatchUpRequest, SuspensionRequest
from dejima.verification.simulation.actions import Action, SetZonePolicy, UpdateItem
from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.layout import PAIR_SIDES, ZONES, GroupLayout, Layout, PeerLayout
from dejima.verification.simulation.network import Filter, Packet
from dejima.verification.simulation.progress import wait_for_progress, wait_until_idle
from dejima.verification.simulation.run import Run
from dejima.verification.simulation.scheduler import TraceWriter
from dejima.verification.simulation.standbys.faults import ReplicaFaults
from dejima.verification.simulation.standbys.replica_set import ReplicaSet

TIMEOUT_SECONDS = 1.0
_RESUMPTION_TIMEOUT_SECONDS = 400.0
"""A member that has flapped waits up to 300 s."""
_REJECTED_KEY_PATTERN = re.compile(r"rejected: key \[(\d+)\]")


def run_seed(seed: int, write_trace: TraceWriter | None = None, *, has_workers: bool = False) -> Counter[str]:
    """Like `dejima.verification.simulation.run.run_seed`."""
    with closing(SuspensionRun(seed, write_trace)) as run:
        if has_workers:
            run.cluster.add_workers()
        return run.execute_phases()


def add_suspendable_members(layout: Layout, random: Random) -> Layout:
    """Each shares the items of one group, and may share pairs, which need it, with any other peers."""
    groups, peers, names = layout.groups.copy(), layout.peers.copy(), "xyz"[: random.randint(1, 3)]
    for name in names:
        template = random.choice(list(groups.values()))
        if random.random() < 0.5 and template.zones:
            group_name = next(each for each in groups if groups[each] is template)
            groups[group_name] = replace(
                template, members=(*template.members, name), suspendable=(*template.suspendable, name)
            )
        else:
            members = (random.choice(list(layout.peers)), name)
            groups[f"items_{name}"] = GroupLayout(
                members, template.zones or ZONES, template.pair_sides, (name,)
            )
        for neighbor in random.sample(list(peers), random.randint(0, 2)):
            groups[f"pairs_{name}{neighbor}"] = GroupLayout(
                (neighbor, name), (), (random.choice(PAIR_SIDES),)
            )
        peers[name] = PeerLayout(
            witness_set_index=random.randrange(len(layout.witness_set_sizes)),
            counts_putbacks=random.random() < 0.7,
            audits_putbacks=random.random() < 0.3,
            keeps_unlisted_rows=random.random() < 0.5,
            delegates=random.random() < 0.7,
            reject_modulus=random.choice([3, 7]) if random.random() < 0.3 else None,
            check_modulus=5 if random.random() < 0.1 else None,
            rejects_blocked_zones=random.random() < 0.25,
        )
    suspension = Suspension(random.choice(list(layout.peers)), TIMEOUT_SECONDS, tuple(names))
    return replace(layout, groups=groups, peers=peers, suspension=suspension)


class SuspensionRun(Run):
    """In a third of the runs the controller has standbys, and fails over."""

    def __init__(self, seed: int, write_trace: TraceWriter | None) -> None:
        self._has_standbys = seed % 3 == 0
        self._filters: list[Filter] = []
        self._triggered_fault_budget = 0
        super().__init__(seed, write_trace)
        assert self._layout.suspension is not None
        self._controller, self._members = self._layout.suspension.controller, self._layout.suspension.members

    def _generate_layout(self, random: Random) -> Layout:
        return add_suspendable_members(super()._generate_layout(random), random)

    def _build_alliance(self) -> Alliance:
        alliance = super()._build_alliance()
        assert alliance.suspension is not None
        addresses = {alliance.suspension.controller: ("", "")} if self._has_standbys else {}
        return structs.replace(alliance, standby_addresses=addresses)

    def _add_replicas(self) -> None:
        self._replica_sets = [
            ReplicaSet(self.cluster, name, 2) for name in self.cluster.alliance.standby_addresses
        ]
        logging.disable()

    def close(self) -> None:
        for replica in (replica for each in self._replica_sets for replica in each.replicas):
            replica.loop.close()
        logging.disable(logging.NOTSET)
        super().close()

    def _run_traffic(self) -> None:
        cluster, random = self.cluster, self.cluster.random
        faults = self._faults = FaultInjector(cluster)
        replica_faults = [ReplicaFaults(cluster, each) for each in self._replica_sets]
        cluster.start_processes()
        cluster.scheduler.run_for(1.5)
        duration = random.choice([6.0, 10.0])
        faults.schedule_faults(duration, is_network_reliable=random.random() < 0.5)
        for each in replica_faults:
            each.schedule_faults(duration)
        for _ in range(2):
            self.workload.schedule_traffic(duration)
        for _ in range(random.randint(1, 3)):
            names = random.sample(self._members, random.randint(1, len(self._members)))
            cluster.scheduler.schedule(random.uniform(0, duration - 4), self._start_outage, names)
        self._triggered_fault_budget = random.choice([0, 1, 3])
        cluster.network.observers.append(self._trigger_fault)
        cluster.scheduler.run_for(duration + random.uniform(0.15, 0.6))
        self.workload.stop_retries()
        self._triggered_fault_budget = 0
        for each in replica_faults:
            each.is_active = False
        faults.heal_cluster()
        self._end_outage(self._filters.copy(), [])
        cluster.scheduler.run_for(0.3)  # A resumed primary has yet to learn of its successor.
        wait_for_progress(
            cluster, lambda: chain(*(each.find_missing_replicas() for each in self._replica_sets))
        )
        wait_for_progress(cluster, self._resume_members, _RESUMPTION_TIMEOUT_SECONDS)
        wait_until_idle(cluster, self.clients)

    def _start_outage(self, names: list[str]) -> None:
        """The members of one partition still reach each other, and perhaps the witnesses."""
        cluster, random = self.cluster, self.cluster.random
        kind = random.choice(["partition", "inbound", "outbound", "pause", "maintenance", "old_disk"])
        cluster.scheduler.coverage[f"outage.{kind}"] += 1
        cluster.scheduler.trace_event("fault", "outage", kind, names)
        others = {*(cluster.peers if random.random() < 0.6 else cluster.processes)} - {*names}

        def is_blocked(packet: Packet) -> bool:
            sender, receiver = packet.sender.partition("/")[0], packet.receiver.partition("/")[0]
            is_inbound, is_outbound = (
                sender in others and receiver in names,
                sender in names and receiver in others,
            )
            return (is_inbound and kind != "outbound") or (is_outbound and kind != "inbound")

        filters = [] if kind in ("pause", "maintenance") else [cluster.network.add_filter(is_blocked)]
        self._filters += filters
        seconds = random.uniform(1.5, 3.5)
        cluster.scheduler.schedule(seconds, self._end_outage, filters, names)
        for name in names:
            if kind == "pause":
                cluster.peers[name].pause()
            elif kind == "maintenance":
                self._set_maintenance(name, is_enabled=True)
            elif kind == "old_disk":
                restore = random.choice(
                    [self._faults.disks.restore_peer_database, self._faults.disks.roll_back_peer]
                )
                cluster.scheduler.schedule(random.uniform(0, seconds), restore, name)

    def _end_outage(self, filters: list[Filter], names: list[str]) -> None:
        for packet_filter in filter(self._filters.__contains__, filters):
            self._filters.remove(packet_filter)
            self.cluster.network.remove_filter(packet_filter, drop=self.cluster.random.random() < 0.7)
        for name in names:
            self.cluster.peers[name].resume()
            self._set_maintenance(name, is_enabled=False)

    def _set_maintenance(self, name: str, *, is_enabled: bool) -> None:
        if (node := self.cluster.peers[name].node) is not None and node.is_ready():
            self.cluster.peers[name].call_node(
                lambda node, _: node.reconfiguration.suspensions.set_maintenance(
                    lambda _: None, is_enabled=is_enabled
                )
            )

    def _trigger_fault(self, packet: Packet) -> None:
        """Crash the controller or a party during a switch, or write during a catch-up."""
        cluster, random = self.cluster, self.cluster.random
        if isinstance(packet.message, CatchUpRequest) and packet.message.sequence == 0:
            for _ in range(3 * bool(self._triggered_fault_budget)):
                origin, update = random.choice(list(cluster.peers)), UpdateItem(random.randrange(2))
                cluster.scheduler.schedule(random.uniform(0, 0.06), self._submit_write, origin, update)
        elif (
            isinstance(packet.message, SuspensionRequest)
            and self._triggered_fault_budget
            and random.random() < 0.2
        ):
            self._triggered_fault_budget -= 1
            name = random.choice([self._controller, packet.receiver])
            cluster.scheduler.coverage["fault.crash_during_switch"] += 1
            cluster.scheduler.schedule(random.uniform(0, 0.015), lambda: cluster.peers[name].crash())

    def _submit_write(self, origin: str, action: Action) -> None:
        if (node := self.cluster.peers[origin].node) is not None and node.is_ready():
            self.clients.submit_transaction(self.workload.create_transaction(origin, [action]))

    def _resume_members(self) -> Iterator[str]:
        """Act as the operators of the suspended members, and describe each that has not resumed."""
        cluster = self.cluster
        for name, peer in cluster.peers.items():
            if peer.node is None or not peer.node.is_ready():
                yield f"{name} is not ready: {peer.node and peer.get_status()}"
                if peer.has_state("fenced"):
                    self._repeat_resynchronization(name)
                continue
            status = peer.get_status()
            if status.suspended_members or status.suspension:
                yield f"{name}: {status.suspended_members} {status.suspension} {status.suspension_obstacles}"
            if "maintenance" in status.suspension:
                self._set_maintenance(name, is_enabled=False)
            elif match := _REJECTED_KEY_PATTERN.search(status.suspension):
                self._correct_item(name, int(match[1]))

    def _repeat_resynchronization(self, name: str) -> None:
        """A suspended partner lacks digests of keys, and a row that `name` missed may break its CHECK."""
        peer, modulus = self.cluster.peers[name], self._layout.peers[name].check_modulus
        reason, item_ids = peer.get_status().fence_reason, []
        if name in self._members and "check constraint" in reason:
            group_name, group = self._find_item_group(name)
            sql = f"SELECT id FROM {group_name}_item WHERE value % {modulus} = 1"
            item_ids = self.cluster.peers[group.members[0]].database.storage.select_rows(sql)
        elif "were suspended" not in reason:
            return
        for (item_id,) in item_ids:
            self._correct_item(name, item_id)
        if not item_ids:
            self.cluster.scheduler.coverage["peer.repeated_resynchronizations"] += 1
            self._faults.disks.repeat_resynchronization(peer)

    def _find_item_group(self, name: str) -> tuple[str, GroupLayout]:
        """Its first member is not suspendable."""
        return next(each for each in self._layout.groups_by_peer[name].items() if each[1].zones)

    def _correct_item(self, name: str, item_id: int) -> None:
        _, group = self._find_item_group(name)
        for peer in self.cluster.peers:
            for zone in ZONES if self._layout.peers[peer].rejects_blocked_zones else ():
                self._submit_write(peer, SetZonePolicy(zone, is_blocked=False))
        self._submit_write(group.members[0], UpdateItem(item_id, self.cluster.random.randrange(100)))
