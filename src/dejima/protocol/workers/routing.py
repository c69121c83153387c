"""Selects the process that evaluates an attempt, and passes the attempt's messages on to it."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from dejima.engine.jobs import LockEstimator
from dejima.model.changes import LockKey
from dejima.protocol import messages
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.transfer import WriteId, get_write_id
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.witness_messages import WatchReply
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import MessageHandlers
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Confirm, Delta, Header
from dejima.protocol.recent import RecentMap
from dejima.protocol.workers import slots
from dejima.protocol.workers.channel_messages import HANDOVER_SHIFT, Assigned, Forwarded
from dejima.protocol.workers.remote_attempts import RemoteAttempt, WorkerLink
from dejima.protocol.workers.slot_table import SlotTable

ASSIGNED_HANDOVER_COUNT = 1
"""Of an attempt that the sequencer assigns first. One that a worker begins by itself has 0."""
_MAX_UNOPENED_COUNT = 1024
"""A worker sends no `Open` for a late delta of an attempt that it has finished."""
_Handler = Callable[[str, Any], None]
_Target = tuple[WorkerLink | None, int, LockKey | None]
"""The worker that should begin an attempt, or None for the main process, and the rest of `Assigned`."""


@dataclass(eq=False)
class AttemptRouter:
    _membership_view: MembershipView
    _estimator: LockEstimator
    _fencing: Fencing
    _groups: Groups
    _attempts: AttemptTable
    _participant: Participant
    _delivery: Delivery

    def __post_init__(self) -> None:
        self.slot_table = SlotTable[WorkerLink]()
        self.confirming_links: dict[int, WorkerLink] = {}
        """By the number of each unconfirmed attempt that a worker has coordinated."""
        self._targets: RecentMap[AttemptId, _Target] = RecentMap(4096)
        self._retained_writes: RecentMap[WriteId, bool] = RecentMap(1024)

    def install_routes(self, peer_handlers: MessageHandlers, witness_handlers: MessageHandlers) -> None:
        """Put this object in front of the handlers. A peer that never has a worker is spared that."""
        peer_handlers[Delta] = self.route_delta
        peer_handlers[Confirm] = self._route_confirmation
        for each in (*slots.PARTICIPANT_MESSAGES, messages.Recheck):
            peer_handlers[each] = partial(self._route_message, peer_handlers[each], "")
        for other in slots.COORDINATOR_MESSAGES:
            peer_handlers[other] = partial(
                self._route_message, peer_handlers[other], self._membership_view.name
            )
        witness_handlers[WatchReply] = partial(
            self._route_message, witness_handlers[WatchReply], self._membership_view.name
        )

    def may_delegate(self, header: Header) -> bool:
        """Return whether a worker may begin another peer's attempt with `header` now."""
        membership_view = self._membership_view
        return (
            bool(self.slot_table.owners)
            and membership_view.alliance.peers.get(header.coordinator) in self._fencing.enlisted_sets
            and header.protocol_level <= membership_view.protocol_level
            and not slots.needs_main_process(header, membership_view.name)
            and not (self._retained_writes and get_write_id(header) in self._retained_writes)
        )

    def set_target(
        self,
        attempt_id: AttemptId,
        link: WorkerLink | None,
        handover_count: int,
        range_key: LockKey | None = None,
    ) -> None:
        """Have the next delta begin the attempt at `link`, or else in the main process."""
        self._targets.put(attempt_id, (link, handover_count, range_key))

    def retain_write(self, header: Header) -> None:
        """Keep the further attempts of a write in the main process, because a worker could not finish it."""
        self._retained_writes.put(get_write_id(header), True)

    def route_delta(self, sender: str, delta: Delta) -> None:
        attempt_id = (delta.header.coordinator, delta.header.number)
        participation = self._attempts.participations.get(attempt_id)
        if participation is None:
            return self._route_first_delta(sender, attempt_id, delta)
        if type(participation) is RemoteAttempt and participation.link and not participation.is_decided:
            self._groups.get_common_group(delta.group, sender)
            participation.link.send_notice(Assigned(sender, delta, participation.handover_count))
        else:
            self._participant.handle_delta(sender, delta)

    def _route_first_delta(self, sender: str, attempt_id: AttemptId, delta: Delta) -> None:
        link, handover_count, range_key = self._targets.get(attempt_id) or (None, 0, None)
        if (
            self.may_delegate(delta.header)
            and self._groups.get_common_group(delta.group, sender).accepts_delta(delta)
            and attempt_id not in self._attempts.finished
        ):
            if not handover_count:
                link = self.slot_table.owners[slots.select_evaluation_slot(delta, self._estimator)]
                self.set_target(attempt_id, link, handover_count := ASSIGNED_HANDOVER_COUNT)
            if link is not None and link.is_open:
                link.unopened_headers[attempt_id] = delta.header
                if len(link.unopened_headers) > _MAX_UNOPENED_COUNT:
                    del link.unopened_headers[next(iter(link.unopened_headers))]
                return link.send_notice(Assigned(sender, delta, handover_count, range_key))
        self._participant.handle_delta(sender, delta)
        if handover_count and (participation := self._attempts.participations.get(attempt_id)) is not None:
            participation.vote_count = handover_count + 1 << HANDOVER_SHIFT

    def _route_message(self, handler: _Handler, coordinator: str, sender: str, message: Any) -> None:
        """`coordinator` is empty if it is the sender."""
        participation = self._attempts.participations.get((coordinator or sender, message.number))
        if type(participation) is RemoteAttempt and participation.link and not participation.is_decided:
            participation.link.send_notice(Forwarded(sender, message))
        else:
            handler(sender, message)

    def _route_confirmation(self, sender: str, confirm: Confirm) -> None:
        self._delivery.handle_confirm(sender, confirm)
        if (link := self.confirming_links.get(confirm.number)) is not None:
            link.send_notice(Forwarded(sender, confirm))
            if confirm.number not in self._delivery.unconfirmed:
                del self.confirming_links[confirm.number]
