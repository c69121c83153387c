"""Decides when a starting peer may answer clients, and keeps other nodes able to vouch for its next start."""

import math
from collections.abc import Callable
from dataclasses import InitVar, dataclass
from itertools import chain

from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.witness_messages import Heartbeat
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Released
from dejima.protocol.recovery import RECENT_COMMIT_COUNT, RecoveredState
from dejima.protocol.recovery_messages import VouchReply, VouchRequest
from dejima.protocol.sequencer.apply_queue import ApplyQueue

HEARTBEAT_SECONDS = 0.4

_RETRY_TICKS = 5
_WIDE_REQUEST_COUNT = 4
_ANNOUNCE_TICKS = 10
"""A restarted peer answers pings this long before it serves, so that nobody still deems it unreachable."""
_WITNESS_TIMEOUT_TICKS = 100
"""Recovered witnesses have the most evidence, so a peer waits this long for them before it asks others."""


@dataclass(eq=False)
class StartupValidator:
    """Without a majority of recovered witnesses, the mirror process or all group neighbors can vouch."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _groups: Groups
    _apply_queue: ApplyQueue
    _attempts: AttemptTable
    recovered: InitVar[RecoveredState]

    def __post_init__(self, recovered: RecoveredState) -> None:
        self.is_started = False
        """The peer has every acknowledged write, so it may answer clients unless it is fenced."""
        self._recovered_timestamp = recovered.recent_commits.timestamp
        self._recovered_attempts = {*recovered.prepared}
        self._recovered_attempts.update(
            (self._membership_view.name, number) for number in recovered.unreleased
        )
        self._is_vouched_by_mirror = recovered.is_vouched_by_mirror
        self._was_ever_vouched = bool(recovered.identity.position_key)
        self._suspension = recovered.suspension
        self._replies: dict[str, VouchReply] = {}
        self._first_request_ticks: dict[str, int] = {}
        self._awaited_attempts: set[AttemptId] | None = None
        """Once the mirror or the neighbors have vouched, the attempts that may have been acknowledged."""
        self._neighbor_positions = recovered.retained_positions
        """Shared with `Delivery`, which puts it into checkpoints."""
        self._unlogged_positions: dict[str, bytes] = {}
        self._deferred_requests: list[tuple[float, Callable[[], None]]] = []
        self.heartbeat_time = self._clock.now
        self._divided_neighbors: tuple[list[str], list[str]] = [], []
        self._divided_version = -1
        """The `Groups.version` of `_divided_neighbors`."""
        self._clock.add_timer(self._handle_tick, lambda: not self.is_started)

    def defer_request(self, deadline: float, handle_request: Callable[[], None]) -> None:
        """Call `handle_request` once the start has ended or is overdue, and at `deadline` at the latest."""
        self._deferred_requests.append((deadline, handle_request))

    def release_requests(self) -> None:
        """Handle the deferred requests that are due."""
        is_overdue = self._clock.tick >= _WITNESS_TIMEOUT_TICKS + 4 * _RETRY_TICKS
        has_ended = self.is_started or self._fencing.fence_reason or self._fencing.is_resynchronizing
        requests, self._deferred_requests = self._deferred_requests, []
        for deadline, handle_request in requests:
            if is_overdue or has_ended or deadline <= self._clock.now:
                handle_request()
            else:
                self.defer_request(deadline, handle_request)

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        if heartbeat.position > self._neighbor_positions.get(sender, b""):
            self._neighbor_positions[sender] = self._unlogged_positions[sender] = heartbeat.position

    def handle_request(self, sender: str, request: VouchRequest) -> None:
        if self._fencing.is_resynchronizing:
            return
        groups = [name for name in self._groups.records if self._groups.has_member(name, sender)]
        attempt_ids = [record.attempt_id for record in self._attempts.list_prepared()]
        reply = VouchReply(
            request.nonce,
            self._neighbor_positions.get(sender, b""),
            [self._list_recent_commits(name, sender) for name in groups],
            [number for coordinator, number in attempt_ids if coordinator == sender],
        )
        self._outbox.send(sender, reply)

    def _list_recent_commits(self, group: str, member: str) -> list[tuple[int, AttemptId]]:
        """Omit those that `member` has missed, because it is suspended."""
        definition = self._groups.records[group].definition
        if self._suspension.is_suspended(member) and definition.select_suspendable_tables(member):
            return self._suspension.get_last_commits(member).get(group, [])
        return list(self._fencing.recent_commits.by_group[group])

    def handle_reply(self, sender: str, reply: VouchReply) -> None:
        if reply.nonce == self._fencing.nonce and self._fencing.verify_position(sender, reply.position):
            self._replies[sender] = reply

    def _handle_tick(self) -> None:
        if not (self.is_started or self._fencing.is_resynchronizing):
            self._advance_start()
        if self._deferred_requests:
            self.release_requests()

    def _advance_start(self) -> None:
        clock, fencing = self._clock, self._fencing
        is_due = clock.tick >= _WITNESS_TIMEOUT_TICKS and clock.tick % _RETRY_TICKS == 0
        if is_due and self._awaited_attempts is None:
            self._ask_neighbors()
        if self._awaited_attempts is None:
            # The other peers hold the writes that need a peer with standbys, so it needs no announcement.
            is_expected = (
                fencing.boot == 1
                or self._membership_view.name in self._membership_view.alliance.standby_addresses
            )
            self.is_started = fencing.is_current and (is_expected or clock.tick >= _ANNOUNCE_TICKS)
        else:
            self.is_started = self._awaited_attempts.isdisjoint(fencing.unresolved)

    def send_heartbeats(self) -> None:
        """An idle peer sends them too, because their presence would reveal its private writes."""
        self.heartbeat_time = self._clock.now + HEARTBEAT_SECONDS
        if self._unlogged_positions:
            self._outbox.log(Released([], self._unlogged_positions))
            self._outbox.request_sync()
            self._unlogged_positions = {}
        if self._fencing.is_position_verified:
            heartbeat = Heartbeat(self._fencing.encrypt_position(self._apply_queue.position))
            self._fencing.send_heartbeat(heartbeat)
            for neighbor in chain(*self._divide_neighbors()):
                if (
                    neighbor in self._membership_view.listed_peers
                    and neighbor not in self._detector.unreachable
                ):
                    return self._outbox.send(neighbor, heartbeat)

    def _divide_neighbors(self) -> tuple[list[str], list[str]]:
        """Return the neighbors in narrow groups by name, and the others in a ring that starts here."""
        if self._divided_version != self._groups.version:
            narrow, wide = set[str](), set[str]()
            for name, state in self._groups.states.items():
                (wide if self._groups.records[name].definition.is_wide else narrow).update(state.neighbors)
            ring = sorted(
                wide - narrow, key=lambda neighbor: (neighbor < self._membership_view.name, neighbor)
            )
            self._divided_version, self._divided_neighbors = self._groups.version, (sorted(narrow), ring)
        return self._divided_neighbors

    def _select_requested_neighbors(self) -> list[str]:
        """Ask few members of each wide group at a time, and at first always the same ones.

        When many start together, connections between all of them would delay the witnesses further.
        """
        listed_peers, tick = self._membership_view.listed_peers, self._clock.tick
        narrow, ring = ([each for each in part if each in listed_peers] for part in self._divide_neighbors())
        is_restarted = self._was_ever_vouched or self._is_vouched_by_mirror
        if is_restarted and tick >= _WITNESS_TIMEOUT_TICKS + len(ring) > _WITNESS_TIMEOUT_TICKS:
            offset = tick // _RETRY_TICKS * _WIDE_REQUEST_COUNT % len(ring)
            unasked = [each for each in ring if each not in self._first_request_ticks]
            ring = unasked or [each for each in ring if each not in self._replies] or ring[offset:]
            return narrow + ring[:_WIDE_REQUEST_COUNT]
        # Only a group's own members know its commits, and those with adjacent names may share a machine.
        selected = dict.fromkeys(narrow)
        for state in self._groups.states.values():
            if members := list(filter(set(state.neighbors).__contains__, ring)):
                selected.update(dict.fromkeys(members[:: math.ceil(len(members) / _WIDE_REQUEST_COUNT)]))
        return list(selected)

    def _list_neighbors(self) -> set[str]:
        members = {member for state in self._groups.states.values() for member in state.neighbors}
        return self._membership_view.listed_peers & members

    def _ask_neighbors(self) -> None:
        """Vouch if the replies so far allow it, and otherwise ask again."""
        neighbors, replies = self._list_neighbors(), self._replies.values()
        histories = [commits for reply in replies for commits in reply.recent_commits]
        missing = [
            [attempt_id for timestamp, attempt_id in commits if timestamp > self._recovered_timestamp]
            for commits in histories
        ]
        awaited = set().union(*missing)
        undecided = {
            (self._membership_view.name, number) for reply in replies for number in reply.prepared_numbers
        }
        is_vouched_by_neighbors = (
            bool(neighbors)
            and neighbors <= self._replies.keys()
            and (self._was_ever_vouched or not histories)
            and all(len(attempt_ids) < RECENT_COMMIT_COUNT for attempt_ids in missing)
            and undecided <= self._recovered_attempts
        )
        # Each neighbor gets time to contradict a mirror that was rolled back together with its peer.
        tick = self._clock.tick
        request_ticks = (self._first_request_ticks.get(neighbor, tick) for neighbor in neighbors)
        has_waited = tick >= max(request_ticks, default=_WITNESS_TIMEOUT_TICKS) + 3 * _RETRY_TICKS
        is_vouched = is_vouched_by_neighbors or (self._is_vouched_by_mirror and has_waited)
        if is_vouched and awaited <= self._recovered_attempts:
            self._awaited_attempts = awaited
            self._fencing.vouch_for_boot()
            return
        for neighbor in self._select_requested_neighbors():
            self._first_request_ticks.setdefault(neighbor, tick)
            self._outbox.send(neighbor, VouchRequest(self._fencing.nonce))
