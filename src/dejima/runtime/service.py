"""What a running peer offers to its client APIs. Call every method on the event loop's thread."""

from collections.abc import Callable
from typing import Protocol

from dejima.config.model import Alliance, Group
from dejima.database.comparison import TableReport
from dejima.database.interface import Reader
from dejima.protocol.interface import PeerStatus, ReplyCallback
from dejima.transactions import Outcome, Statement, TransactionRequest


class DataService(Protocol):
    """The part that an HTTP worker process implements too."""

    name: str
    rules_version: int
    """Changes when open readers may have outdated views."""

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None: ...

    def open_reader(self) -> Reader: ...

    def is_ready(self) -> bool:
        """Whether this process may answer reads."""


class PeerService(DataService, Protocol):
    alliance: Alliance

    def get_outcome(self, idempotency_key: str) -> Outcome | None: ...

    def begin_session(self) -> int:
        """Open an interactive transaction. Losing a conflict refuses with the code "conflict"."""

    def execute_in_session(self, session_id: int, statement: Statement, reply: ReplyCallback) -> None:
        """Reply `pending` with one result, or with a refusal, which undoes only this statement."""

    def rollback_session(self, session_id: int, statement_count: int) -> None:
        """Keep only the first `statement_count` successful statements: a rollback to a savepoint."""

    def commit_session(self, session_id: int, idempotency_key: str | None, reply: ReplyCallback) -> None: ...

    def close_session(self, session_id: int) -> None: ...

    async def verify_groups(self, groups: dict[str, Group]) -> list[TableReport]:
        """Compare the members' copies of `groups` at one position of the global order."""

    def add_commit_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` whenever the applied position has advanced."""

    def get_status(self) -> PeerStatus: ...
