"""Routes each contended write: delegates it toward its queue host, or queues it here for a turn.

A delegated write carries a single-use ticket. Its origin runs the real SQL when a step with that ticket
arrives, and refuses the step once it has dropped the ticket. So the write commits at most once, and its
origin can take it back at any time before voting for it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from dejima.engine.jobs import PredictUpdates
from dejima.model.changes import RowUpdate
from dejima.model.transactions import Refusal, Status
from dejima.protocol.clock import Clock
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.contention.turn_queue import TurnQueue
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.plan import needs_switch
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Delegate, DelegateReply, TurnGrant
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction

_PROBE_TICKS = 4
_RESEND_TICKS = 50


@dataclass(slots=True)
class _Delegation:
    transaction: Transaction
    delegate: str
    message: Delegate
    start_tick: int
    reply: DelegateReply | None = None


@dataclass(eq=False)
class ContentionRouter:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _jobs: JobQueue
    _detector: FailureDetector
    _groups: Groups
    _order: TimestampOrder
    _transactions: TransactionTable
    _hot_keys: HotKeys
    _create_queue: Callable[[str], TurnQueue]

    def __post_init__(self) -> None:
        self.queues: dict[str, TurnQueue] = {}
        self._delegations: dict[int, _Delegation] = {}
        self._next_hops: dict[str, dict[str, str]] = {}
        self._clock.add_timer(self._handle_tick)

    def route_contended(self) -> None:
        """Take the transactions that need a hot key. One database job predicts those that may travel."""
        contended, candidates, job = self._transactions.contended, [], PredictUpdates([])
        while contended:
            transaction, host = contended.popleft()
            if transaction.may_delegate and (next_hops := self._get_next_hops(host)):
                candidates.append((transaction, host))
                source = transaction.source.update if transaction.source else transaction.statements
                job.sources.append((source, list(next_hops)))
            else:
                self._get_queue(host).add_transaction(transaction)
        if candidates:
            self._jobs.submit_job(job, partial(self._handle_predictions, candidates))

    def _handle_predictions(
        self, candidates: list[tuple[Transaction, str]], predictions: list[list[RowUpdate]]
    ) -> None:
        for (transaction, host), updates in zip(candidates, predictions, strict=True):
            if transaction.outcome is None and not self._delegate_transaction(transaction, host, updates):
                self._get_queue(host).add_transaction(transaction)

    def clear_routes(self) -> None:
        self._next_hops.clear()

    def handle_grant(self, sender: str, grant: TurnGrant) -> None:
        self._get_queue(sender).handle_grant(grant)

    def handle_delegate(self, sender: str, message: Delegate) -> None:
        transactions = self._transactions
        group = self._groups.get_common_group(message.update.group, sender)
        if message.path[-1:] != (sender,) or message.host not in self._membership_view.alliance.peers:
            raise ProtocolViolationError(f"{sender} delegates a write with a wrong path or host")
        if message.ticket in transactions.by_ticket:
            return
        if not (group.is_started and self._are_writers(message.update, sender)):
            self._outbox.send(sender, DelegateReply(message.ticket, None))
            return
        transaction = Transaction(
            [], self._order.create_timestamp(), self._clock.now, source=message, ticket=message.ticket
        )
        transactions.add_transaction(transaction)
        transactions.by_ticket[message.ticket] = transaction
        if not transactions.refuse_if_full(transaction):
            transactions.contended.append((transaction, message.host))

    def _are_writers(self, update: RowUpdate, sender: str) -> bool:
        """A delegated change travels from this peer to `sender`, so it would count as this peer's."""
        definition = self._groups.records[update.group].definition
        return all(
            definition.is_writer(member, update.table) for member in (sender, self._membership_view.name)
        )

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
            if delegation.transaction.outcome is not None:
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
        """Return, for each group that has one, a member that is nearer to `host` than this peer is.

        A group with a pending change has none: only a trial here shows whether a write is still shared.
        """
        if host not in self._next_hops:
            distances = self._membership_view.alliance.group_graph.compute_distances(host)
            self._next_hops[host] = {
                name: member
                for name, group in self._groups.states.items()
                for member in group.others
                if not needs_switch(self._groups.records[name], self._groups.targets[name])
                and member in distances
                and distances[member] < distances[self._membership_view.name]
            }
        return self._next_hops[host]

    def _delegate_transaction(self, transaction: Transaction, host: str, updates: list[RowUpdate]) -> bool:
        source = transaction.source
        next_hops = self._get_next_hops(host)
        update = next((update for update in updates if update.group in next_hops), None)
        if update is None:
            return False
        delegate = next_hops[update.group]
        transaction.ticket = ticket = source.ticket if source else self._random.getrandbits(63)
        transaction.forwarded_update = update
        self._transactions.by_ticket[ticket] = transaction
        message = Delegate(
            ticket,
            (*(source.path if source else ()), self._membership_view.name),
            host,
            update,
            transaction.key_digest,
        )
        self._delegations[ticket] = _Delegation(transaction, delegate, message, self._clock.tick)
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
        elif age_ticks >= _RESEND_TICKS and delegation.transaction.attempt_id is None:
            delegation.start_tick = self._clock.tick
            self._outbox.send(delegation.delegate, delegation.message)

    def _revoke_delegation(self, ticket: int) -> None:
        """Take a write back, unless an attempt that may commit it is still undecided here."""
        delegation = self._delegations[ticket]
        transaction, reply = delegation.transaction, delegation.reply
        if transaction.attempt_id is not None or transaction.outcome is not None:
            return
        del self._delegations[ticket]
        self._transactions.drop_ticket(transaction)
        if reply is not None and reply.refusal is not None and self._is_final(delegation, reply.refusal):
            self._transactions.refuse_or_defer(transaction, reply.refusal)
            if reply.refusal.status is not Status.REJECTED:
                self._hot_keys.record_refusal(delegation.message.host)
        elif reply is None:
            self._get_queue(delegation.message.host).add_transaction(transaction)
        elif transaction.source is not None:
            self._transactions.schedule_unbatched(transaction)
        else:
            transaction.may_delegate = False
            self._transactions.runnable.appendleft(transaction)

    def _is_final(self, delegation: _Delegation, refusal: Refusal) -> bool:
        """Return whether the write would get `refusal` without its delegation, too.

        A delegate that rejects a row passes it to nobody, but from here it may reach a member that amends it.
        """
        path = (*delegation.message.path, delegation.delegate)
        return refusal.status is not Status.REJECTED or all(
            member in path for group in self._groups.states.values() for member in group.others
        )
