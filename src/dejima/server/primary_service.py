"""The `PeerService` of a primary, which may have been replaced without knowing it."""

import asyncio
from functools import partial
from time import monotonic
from typing import Any

from msgspec.structs import replace

from dejima.config.model import FAILOVER_TIMEOUT_SECONDS
from dejima.model.changes import LockSet
from dejima.model.transactions import Outcome, Refusal, Statement, Status, TransactionRequest
from dejima.protocol.interface import Captured, PeerStatus, ReplyCallback
from dejima.replication.confirmations import confirm_outcome
from dejima.replication.primary import Primary
from dejima.runtime.service import create_not_primary_refusal
from dejima.server.service import RunningPeer


class PrimaryService(RunningPeer):
    """Confirms the epoch before it gives any answer that no durable log record backs."""

    def __init__(self, primary: Primary, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._primary = primary
        self._refusal = create_not_primary_refusal(self.name)
        self._pending = Outcome(Status.PENDING, error=self._refusal)
        self._unavailable = Outcome(Status.UNAVAILABLE, error=self._refusal)
        self._has_successor = True
        self._takeover_end_time = monotonic() + FAILOVER_TIMEOUT_SECONDS

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        super().submit(request, partial(confirm_outcome, self._primary, reply, self._pending))

    async def get_outcome(self, idempotency_key: str) -> Outcome | None:
        outcome = await super().get_outcome(idempotency_key)
        is_confirmed: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._primary.confirm_epoch(is_confirmed.set_result)
        return outcome if await asyncio.shield(is_confirmed) else self._pending

    def acquire_statement_locks(
        self,
        session_id: int,
        locks: LockSet,
        snapshot_position: int | None,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> bool:
        reply = partial(self._request_retry, reply)
        return super().acquire_statement_locks(
            session_id, locks, snapshot_position, reply, lock_timeout_seconds
        )

    def execute_in_session(
        self,
        session_id: int,
        statement: Statement,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> None:
        reply = partial(confirm_outcome, self._primary, reply, self._unavailable)
        reply = partial(self._request_retry, reply)
        super().execute_in_session(session_id, statement, reply, lock_timeout_seconds)

    def commit_session(
        self, session_id: int, captured: Captured | None, idempotency_key: str | None, reply: ReplyCallback
    ) -> None:
        reply = partial(confirm_outcome, self._primary, reply, self._pending)
        super().commit_session(session_id, captured, idempotency_key, partial(self._request_retry, reply))

    def is_ready(self) -> bool:
        return self._primary.is_available and super().is_ready()

    def is_in_takeover(self) -> bool:
        """Return whether this primary is stopping, or has just been promoted."""
        return self._is_draining or monotonic() < self._takeover_end_time

    def get_status(self) -> PeerStatus:
        status = super().get_status()
        status.replicas = self._primary.describe_replicas()
        if not self._primary.is_available:
            status.state = "standbys_unavailable"
        return status

    def _request_retry(self, reply: ReplyCallback, outcome: Outcome) -> None:
        """Drivers repeat a conflict, and the new primary is about to accept the transaction."""
        error = outcome.error
        if (
            error
            and error.code in ("draining", "not_ready")
            and error.peer == self.name
            and self.is_in_takeover()
        ):
            outcome = Outcome(
                Status.OVERLOADED, error=replace(error, status=Status.OVERLOADED, code="conflict")
            )
        reply(outcome)

    def _check_admission(self, idempotency_key: str | None) -> Refusal | None:
        return super()._check_admission(idempotency_key) if self._primary.is_available else self._refusal
