"""What the SQL port of a PostgreSQL member needs in a worker: an attached adapter, and calls to the peer."""

import asyncio
import logging
import pickle
import re
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from typing import TYPE_CHECKING

from dejima.backends.postgresql.database import PostgresqlDatabase, attach_database
from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.errors import DatabaseUnavailableError, DejimaError
from dejima.model.changes import LockSet
from dejima.model.transactions import Outcome, Refusal
from dejima.protocol.interface import Captured, ReplyCallback
from dejima.runtime.lanes import run_in_lane
from dejima.runtime.memory import freeze_heap
from dejima.runtime.service import IMMEDIATE_GRANT
from dejima.server.workers import messages

if TYPE_CHECKING:
    from dejima.server.workers.worker_side import Worker

DATABASE_CHECK_SECONDS = 1.0

logger = logging.getLogger(__name__)


class WorkerSessionService:
    """Implements `SessionService`."""

    def __init__(self, worker: "Worker") -> None:
        self.name = worker.name
        self.submit = worker.submit
        self.is_current = worker.is_current
        self.wait_until_current = worker.wait_until_current
        self._worker = worker
        self._position = worker.counters.position
        self._session_ids = count(1)
        self._abort_callbacks: dict[int, ReplyCallback | None] = {}
        self._lock_callbacks: dict[int, ReplyCallback] = {}
        self._adapter: PostgresqlDatabase | None = None
        self._attachment: bytes | None = None
        self._attach_failure = ""
        self._is_heap_frozen = False
        self._reported_sequence_count = 0
        self._needs_attach, self._has_tried_attach = asyncio.Event(), asyncio.Event()

    async def maintain_adapter(self) -> None:
        """Keep an adapter attached to the peer's current one."""
        while True:
            self._needs_attach.clear()
            if (adapter := self._adapter) is not None and adapter.sessions.is_closed:
                self._adapter = None
                adapter.close()
            if self._adapter is not None:
                await run_in_lane(self._adapter.check_server)
            elif self._attachment is not None:
                await self._attach_adapter(self._attachment)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._needs_attach.wait(), DATABASE_CHECK_SECONDS)

    async def _attach_adapter(self, attachment: bytes) -> None:
        try:
            self._adapter = await run_in_lane(lambda: attach_database(pickle.loads(attachment)))
        except DejimaError as error:
            self._attach_failure = str(error)
        else:
            self._attach_failure, self._reported_sequence_count = "", 0
            if attachment is not self._attachment:
                self._adapter.sessions.close()
            if not self._is_heap_frozen:
                self._is_heap_frozen = True
                freeze_heap()
        self._has_tried_attach.set()

    async def wait_for_session_database(self) -> SessionDatabase:
        while self._adapter is None or self._adapter.sessions.is_closed:
            self._has_tried_attach.clear()
            self._needs_attach.set()
            await self._has_tried_attach.wait()
            if self._attach_failure and self._attachment is not None:
                raise DatabaseUnavailableError(self._attach_failure)
        return self._adapter.sessions

    def is_ready(self) -> bool:
        return self._worker.peer_state.is_ready

    def find_read_refusal(self, sql: str) -> Refusal | None:
        return self._worker.find_partial_read_refusal(sql)

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None:
        return self._worker.get_partial_copy_pattern()

    def get_position(self) -> int:
        return self._position[0]

    def run_migration(self, script: str, reply: ReplyCallback, read_locks: LockSet, position: int) -> None:
        arguments = pickle.dumps((script, read_locks, position))
        self._worker.send_message(messages.Migration(self._worker.register_reply(reply), arguments))

    async def get_outcome(self, idempotency_key: str) -> Outcome | None:
        outcome: Outcome | None = await self._worker.ask_peer(messages.OutcomeQuery(0, idempotency_key))
        return outcome

    def begin_session(self, on_abort: ReplyCallback | None = None, age_seconds: float = 0.0) -> int:
        session_id = next(self._session_ids)
        self._abort_callbacks[session_id] = on_abort
        self._worker.send_message(messages.SessionBegin(session_id, age_seconds))
        return session_id

    def acquire_statement_locks(
        self,
        session_id: int,
        locks: LockSet,
        snapshot_position: int | None,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> bool:
        self._lock_callbacks[session_id] = reply
        self._worker.send_message(
            messages.LockRequest(session_id, pickle.dumps(locks), snapshot_position, lock_timeout_seconds)
        )
        return False

    def cancel_session_request(self, session_id: int) -> None:
        self._worker.send_message(messages.LockCancellation(session_id))

    def commit_session(
        self, session_id: int, captured: Captured | None, idempotency_key: str | None, reply: ReplyCallback
    ) -> None:
        self._forget_session(session_id)
        self._send_commit(session_id, captured, idempotency_key, None, reply)

    def try_commit_session(
        self,
        session_id: int,
        locks: LockSet,
        lock_reply: ReplyCallback,
        captured: Captured,
        idempotency_key: str | None,
        reply: Callable[[Outcome | None], None],
    ) -> None:
        def handle_outcome(outcome: Outcome | None) -> None:
            if outcome is not None:
                self._forget_session(session_id)
            reply(outcome)

        self._lock_callbacks[session_id] = lock_reply
        self._send_commit(session_id, captured, idempotency_key, pickle.dumps(locks), handle_outcome)

    def _send_commit(
        self,
        session_id: int,
        captured: Captured | None,
        key: str | None,
        pickled_locks: bytes | None,
        reply: ReplyCallback,
    ) -> None:
        names = self._adapter.store.sequences.logged_names if self._adapter else ()
        new_names = list(names) if len(names) > self._reported_sequence_count else []
        self._reported_sequence_count = len(names)
        request_id = self._worker.register_reply(reply)
        self._worker.send_message(
            messages.SessionCommit(
                request_id, session_id, pickle.dumps(captured), key, new_names, pickled_locks
            )
        )

    def close_session(self, session_id: int) -> None:
        self._forget_session(session_id)
        self._worker.send_message(messages.SessionClose(session_id))

    def handle_message(self, message: messages.SessionMessage) -> None:
        match message:
            case messages.LockReply(session_id, outcome):
                if reply := self._lock_callbacks.pop(session_id, None):
                    reply(outcome or IMMEDIATE_GRANT)
            case messages.SessionAbort(session_id, outcome):
                if reply := self._abort_callbacks.get(session_id):
                    reply(outcome)
            case messages.SessionHostCall():
                self._call_session_host(message)
            case messages.AdapterChange(attachment):
                self._attachment = attachment
                self._needs_attach.set()
                if self._adapter is not None:
                    self._adapter.sessions.close()

    def _call_session_host(self, call: messages.SessionHostCall) -> None:
        def call_method() -> bytes:
            method = self._adapter and getattr(self._adapter.sessions, call.method_name)
            return pickle.dumps(method and method(*pickle.loads(call.pickled_arguments)))

        def send_result(result: asyncio.Future[bytes]) -> None:
            if (error := result.exception()) is None:
                return self._worker.send_message(messages.SessionHostResult(call.request_id, result.result()))
            logger.error("http_worker_failed", exc_info=error)
            self._worker.closed.set()

        run_in_lane(call_method).add_done_callback(send_result)

    def _forget_session(self, session_id: int) -> None:
        self._abort_callbacks.pop(session_id, None)
        self._lock_callbacks.pop(session_id, None)
