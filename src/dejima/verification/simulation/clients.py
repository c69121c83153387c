"""Simulated clients, and the record of what each one sent and received."""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from dejima.model.transactions import Outcome, StatementResult, Status, TransactionRequest
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.peer import Peer
from dejima.verification.simulation.actions import Action
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.process import PeerProcess
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.tags import PRIVATE_SCOPE, format_tag

DEFAULT_TIMEOUT_SECONDS = 5.0

Request = Callable[[Peer, ReplyCallback, float], object]
"""Calls one method of a peer with a reply callback and the time."""


class Reply(NamedTuple):
    event_index: int
    outcome: Outcome
    """A connection that a crash closes counts as `pending`."""


@dataclass(eq=False)
class Transaction:
    number: int
    origin: str
    actions: Sequence[Action]
    idempotency_key: str | None
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    replies: list[Reply] = field(default_factory=list)
    open_request_count: int = 0
    session_results: list[StatementResult] | None = None
    """The results that an interactive transaction received before its commit."""

    @property
    def status(self) -> Status:
        """What the client knows now."""
        if self.open_request_count or not self.replies:
            return Status.PENDING
        return self.replies[-1].outcome.status

    def __str__(self) -> str:
        return f"transaction {self.number} at {self.origin} {list(self.actions)}"


class Clients:
    def __init__(self, cluster: Cluster) -> None:
        self.transactions: dict[int, Transaction] = {}
        self.reply_listeners: list[Callable[[Transaction], None]] = []
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._open_replies: dict[PeerProcess, list[ReplyCallback]] = {}
        for process in cluster.list_peer_processes():
            self._open_replies[process] = []
            process.crash_listeners.append(partial(self._close_connections, process))

    def create_transaction(self, origin: str, actions: Sequence[Action]) -> Transaction:
        number = len(self.transactions) + 1
        self.transactions[number] = Transaction(number, origin, actions, format_tag(number, PRIVATE_SCOPE))
        return self.transactions[number]

    def count_open_requests(self) -> int:
        return sum(map(len, self._open_replies.values()))

    def submit_transaction(self, transaction: Transaction) -> None:
        """Send `transaction` as one request. A repeated call repeats its idempotency key."""
        self._scheduler.trace_event("client", "submits", transaction)
        statements = [action.build_statement(transaction.number) for action in transaction.actions]
        request = TransactionRequest(statements, transaction.idempotency_key, transaction.timeout_seconds)
        transaction.open_request_count += 1
        self._send_request(
            self._cluster.select_server(transaction.origin),
            lambda peer, reply, now: peer.submit(request, reply, now),
            partial(self._record_reply, transaction),
        )

    def query_outcome(self, transaction: Transaction) -> None:
        """Look up the idempotency key, and record the answer if it is `committed`."""

        def record_outcome(outcome: Outcome | None) -> None:
            if outcome is not None and outcome.status is Status.COMMITTED:
                self._scheduler.trace_event("client", "looks up", transaction.number, outcome)
                transaction.replies.append(Reply(self._scheduler.event_count, outcome))

        key = transaction.idempotency_key
        assert key is not None
        self._cluster.peers[transaction.origin].call_node(
            lambda peer, _: peer.find_outcome(key, record_outcome)
        )

    def start_session(self, transaction: Transaction, undone_action: Action | None, delay: float) -> None:
        """Run `transaction` interactively, with `delay` seconds between its statements.

        `undone_action` runs last, and is rolled back to a savepoint before the commit.
        """
        process = self._cluster.select_server(transaction.origin)
        crash_count = process.crash_count

        def send_next_request(session: Generator[Request, Outcome, None], outcome: Outcome | None) -> None:
            try:
                request = next(session) if outcome is None else session.send(outcome)
            except StopIteration:
                return
            self._scheduler.schedule(delay, send_if_connected, session, request)

        def send_if_connected(session: Generator[Request, Outcome, None], request: Request) -> None:
            if process.crash_count == crash_count:
                self._send_request(process, request, partial(send_next_request, session))

        def begin_session(peer: Peer, now: float) -> None:
            self._scheduler.trace_event("client", "begins a session for", transaction, undone_action)
            send_next_request(self._run_session(peer.begin_session(now), transaction, undone_action), None)

        transaction.session_results = []
        process.call_node(begin_session)

    def _run_session(
        self, session_id: int, transaction: Transaction, undone_action: Action | None
    ) -> Generator[Request, Outcome, None]:
        """Yield the session's requests, and receive the outcome of each."""

        def execute_action(action: Action, peer: Peer, reply: ReplyCallback, now: float) -> None:
            peer.execute_in_session(session_id, action.build_statement(transaction.number), reply, now)

        def commit_session(peer: Peer, reply: ReplyCallback, now: float) -> None:
            if undone_action is not None:
                peer.rollback_session(session_id, len(transaction.actions), now)
            peer.commit_session(session_id, None, transaction.idempotency_key, reply, now)

        def close_session(peer: Peer, reply: ReplyCallback, now: float) -> None:
            peer.close_session(session_id, now)
            reply(Outcome(Status.PENDING))

        results: list[StatementResult] = []
        for action in transaction.actions:
            outcome = yield partial(execute_action, action)
            if not outcome.results:
                break
            results += outcome.results
        else:
            if undone_action is not None:
                yield partial(execute_action, undone_action)
            transaction.session_results = results
            outcome = yield commit_session
        transaction.open_request_count += 1
        self._record_reply(transaction, outcome)
        yield close_session

    def _send_request(self, process: PeerProcess, request: Request, handle_outcome: ReplyCallback) -> None:
        open_replies = self._open_replies[process]

        def reply(outcome: Outcome) -> None:
            if reply not in open_replies:
                raise ViolationError(f"P5: {process.name} answers one request twice, now with {outcome}")
            open_replies.remove(reply)
            handle_outcome(outcome)

        open_replies.append(reply)
        if process.node is None:
            self._close_connections(process)
        else:
            process.call_node(lambda peer, now: request(peer, reply, now))

    def _close_connections(self, process: PeerProcess) -> None:
        for reply in self._open_replies[process].copy():
            reply(Outcome(Status.PENDING))

    def _record_reply(self, transaction: Transaction, outcome: Outcome) -> None:
        self._scheduler.trace_event("client", "transaction", transaction.number, "gets", outcome)
        transaction.open_request_count -= 1
        transaction.replies.append(Reply(self._scheduler.event_count, outcome))
        for listener in self.reply_listeners:
            listener(transaction)
