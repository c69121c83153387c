"""The state that all client connections of a peer share."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from dejima.backends.connect import select_system
from dejima.config.launch import PeerLaunch
from dejima.errors import DejimaError
from dejima.frontends import limits
from dejima.frontends.buffers import BufferBudget
from dejima.frontends.certificate import ClientCertificate, load_tls_context
from dejima.frontends.monitor import TransactionMonitor
from dejima.frontends.queries import QueryCounts, QueryExecutor
from dejima.frontends.tokens import TokenSet
from dejima.model.transactions import Outcome
from dejima.runtime.service import DataService, PeerService, SessionService

CancelKey = tuple[int, bytes]
"""The process id and the secret of a connection to the SQL port."""


class InvalidRequestError(DejimaError):
    """A request is malformed or exceeds a limit."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class DataContext:
    """What transactions and queries need. Each worker process has its own."""

    def __init__(self, service: DataService, launch: PeerLaunch) -> None:
        self.service = service
        self.system = select_system(launch.database_url)
        self.dialect = self.system.load_dialect()
        self.certificate = ClientCertificate(launch)
        self.tokens = TokenSet(launch.write_tokens, launch.read_tokens)
        self.queries = QueryExecutor(service, self.system)
        self.buffers = BufferBudget()
        self.reload_listeners: list[Callable[[], None]] = []
        self.cancel_functions: dict[CancelKey, Callable[[], None]] = {}
        self.forward_cancellation: Callable[[CancelKey], Awaitable[None] | None] = lambda key: None
        """Passes a cancel request to the other processes that serve the SQL port."""

    def cancel_statement(self, key: CancelKey) -> Awaitable[None] | None:
        """Once the result has been awaited, the request cannot cancel a later statement."""
        return (
            self.cancel_functions[key]() if key in self.cancel_functions else self.forward_cancellation(key)
        )

    def prepare_reload(self, launch: PeerLaunch) -> Callable[[], None]:
        """Return a function that switches to the credentials of `launch`, on open connections too."""
        tls_context = load_tls_context(launch)

        def apply_reload() -> None:
            self.certificate.replace_context(tls_context)
            self.tokens = TokenSet(launch.write_tokens, launch.read_tokens)
            for listener in self.reload_listeners:
                listener()

        return apply_reload


class ApiContext(DataContext):
    service: PeerService

    def __init__(self, service: PeerService, launch: PeerLaunch) -> None:
        super().__init__(service, launch)
        self.monitor = TransactionMonitor(lambda: service.alliance.groups.values(), launch.peer.slow_write_ms)
        service.set_late_outcome_listener(self.monitor.record_late_outcome)
        self.query_counts: dict[object, QueryCounts] = {self.queries: self.queries.counts}
        """One entry for this process, and one for each present or former HTTP worker."""

    def get_witnesses(self) -> tuple[str, ...]:
        alliance = self.service.alliance
        return alliance.witness_sets[alliance.peers[self.service.name]]


class RelayContext(NamedTuple):
    """What the SQL port's sessions need on PostgreSQL."""

    service: SessionService
    queries: QueryExecutor
    record_outcome: Callable[[Outcome, float], None]
    """See `TransactionMonitor`. The peer records the outcomes that it sends to a worker."""


def decode_idempotency_key(key: bytes) -> str:
    if not 0 < len(key) <= limits.MAX_IDEMPOTENCY_KEY_BYTES:
        raise InvalidRequestError(
            "invalid_idempotency_key",
            f"the idempotency key has {len(key)} bytes; expected 1 to {limits.MAX_IDEMPOTENCY_KEY_BYTES}",
        )
    try:
        return key.decode()
    except UnicodeDecodeError:
        raise InvalidRequestError("invalid_idempotency_key", "the idempotency key is not UTF-8") from None
