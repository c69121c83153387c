"""Routes each contended write: delegates it toward its queue host, or queues it here for a turn.

A delegated write carries a single-use ticket. Its origin runs the real SQL when a step with that ticket
arrives, and refuses the step once it has dropped the ticket. So the write commits at most once, and its
origin can take it back at any time before voting for it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from dejima.database.interface import Database
from dejima.protocol.apply.ordering import TimestampOrder
from dejima.protocol.clock import Clock
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Delegate, DelegateReply, TurnGrant
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.hot_keys import compute_distances
from dejima.protocol.transactions.table import Transaction, TransactionTable
from dejima.protocol.transactions.turn_queue import TurnQueue

_PROBE_TICKS = 4
_RESEND_TICKS = 50


@dataclass(slots=True)
class _Delegation:
    request: Transaction
    delegate: str
    message: Delegate
    start_tick: int
    reply: DelegateReply | None = None


@dataclass(eq=False)
class ContentionRouter:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _database: Database
    _detector: FailureDetector
    _groups: Groups
    _order: TimestampOrder
    _requests: TransactionTable
    _create_queue: Callable[[str], TurnQueue]

    def __post_init__(self) -> None:
        self.queues: dict[str, TurnQueue] = {}
        self._delegations: dict[int, _Delegation] = {}
        self._next_hops: dict[str, dict[str, str]] = {}
        self._clock.add_timer(self._handle_tick)

    def route_request(self, request: Transaction, host: str) -> None:
        if not (request.may_delegate and self._delegate_request(request, host)):
            self._get_queue(host).add_request(request)

    def clear_routes(self) -> None:
        self._next_hops.clear()

    def handle_grant(self, sender: str, grant: TurnGrant) -> None:
        self._get_queue(sender).handle_grant(grant)

    def handle_delegate(self, sender: str, message: Delegate) -> None:
        requests = self._requests
        group = self._groups.get_common_group(message.update.group, sender)
        if message.path[-1:] != (sender,) or message.host not in self._roster.alliance.peers:
            raise ProtocolViolationError(f"{sender} delegates a write with a wrong path or host")
        if message.ticket in requests.by_ticket:
            return
        if not group.is_started:
            self._outbox.send(sender, DelegateReply(message.ticket, None))
            return
        request = Transaction(
            [], self._order.create_timestamp(), self._clock.now, source=message, ticket=message.ticket
        )
        requests.add_request(request)
        requests.by_ticket[message.ticket] = request
        if not requests.refuse_if_full(request):
            requests.contended.append((request, message.host))

    def handle_reply(self, sender: str, reply: DelegateReply) -> None:
        delegation = self._delegations.get(reply.ticket)
        if delegation is not None and delegation.delegate == sender:
            delegation.reply = reply
            self._revoke_delegation(reply.ticket)

    def _handle_tick(self) -> None:
        for queue in self.queues.values():
            queue.handle_tick()
        slow_tick = self._clock.tick - (
            0 if self._detector.unreachable else _PROBE_TICKS + self._clock.slack_ticks
        )
        for ticket, delegation in list(self._delegations.items()):
            if delegation.request.outcome is not None:
                del self._delegations[ticket]
            elif delegation.reply is not None:
                self._revoke_delegation(ticket)
            elif delegation.start_tick <= slow_tick:
                self._check_delegation(ticket, delegation)

    def _get_queue(self, host: str) -> TurnQueue:
        if host not in self.queues:
            self.queues[host] = self._create_queue(host)
        return self.queues[host]

    def _get_next_hops(self, host: str) -> dict[str, str]:
        """Return, for each group that has one, a member that is nearer to `host` than this peer is."""
        if host not in self._next_hops:
            distances = compute_distances(self._roster.alliance.groups.values(), host)
            self._next_hops[host] = {
                name: member
                for name, group in self._groups.states.items()
                for member in group.others
                if group.is_started
                and member in distances
                and distances[member] < distances[self._roster.name]
            }
        return self._next_hops[host]

    def _delegate_request(self, request: Transaction, host: str) -> bool:
        source = request.source
        next_hops = self._get_next_hops(host)
        if not next_hops:
            return False
        updates = self._database.predict_updates(source.update if source else request.statements, next_hops)
        update = next((update for update in updates if update.group in next_hops), None)
        if update is None:
            return False
        delegate = next_hops[update.group]
        request.ticket = ticket = source.ticket if source else self._random.getrandbits(63)
        request.forwarded_update = update
        self._requests.by_ticket[ticket] = request
        message = Delegate(ticket, (*(source.path if source else ()), self._roster.name), host, update)
        self._delegations[ticket] = _Delegation(request, delegate, message, self._clock.tick)
        self._outbox.counters["delegated_writes"] += 1
        self._outbox.send(delegate, message)
        return True

    def _check_delegation(self, ticket: int, delegation: _Delegation) -> None:
        """A slow queue keeps its writes: outside it, they would wound its batches and slow it further."""
        nodes = (delegation.delegate, delegation.message.host)
        age_ticks = self._clock.tick - delegation.start_tick - self._clock.slack_ticks
        if age_ticks >= _PROBE_TICKS:
            for node in nodes:
                self._detector.probe_node(node)
        if self._detector.unreachable and any(map(self._detector.is_unreachable, nodes)):
            self._revoke_delegation(ticket)
        elif age_ticks >= _RESEND_TICKS and delegation.request.attempt_id is None:
            delegation.start_tick = self._clock.tick
            self._outbox.send(delegation.delegate, delegation.message)

    def _revoke_delegation(self, ticket: int) -> None:
        """Take a write back, unless an attempt that may commit it is still undecided here."""
        delegation = self._delegations[ticket]
        request, reply = delegation.request, delegation.reply
        if request.attempt_id is not None or request.outcome is not None:
            return
        del self._delegations[ticket]
        self._requests.drop_ticket(request)
        if reply is not None and reply.refusal is not None:
            self._requests.refuse_request(request, reply.refusal)
        elif reply is None:
            self._get_queue(delegation.message.host).add_request(request)
        elif request.source is not None:
            self._requests.schedule_unbatched(request)
        else:
            request.may_delegate = False
            self._requests.runnable.appendleft(request)
