"""What the SQL port of a PostgreSQL member needs in a worker: its sessions' calls to the peer."""

import asyncio
import pickle
import re
from itertools import count
from typing import Protocol

from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.model.changes import LockSet
from dejima.model.transactions import Outcome, Refusal, TransactionRequest
from dejima.protocol.interface import Captured, ReplyCallback
from dejima.runtime.lanes import run_in_lane
from dejima.runtime.service import IMMEDIATE_GRANT
from dejima.server.workers import messages
from dejima.server.workers.attached_adapter import AttachedAdapter
from dejima.server.workers.endpoints import WorkerEndpoint


class _Ports(Protocol):
    """What the sessions share with the worker's HTTP port."""

    name: str
    peer_state: messages.PeerState

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None: ...

    def find_partial_read_refusal(self, sql: str) -> Refusal | None: ...

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None: ...


class WorkerSessionService:
    """Implements `SessionService`."""

    def __init__(self, worker: WorkerEndpoint, ports: _Ports, adapter: AttachedAdapter) -> None:
        self.name = ports.name
        self.submit = ports.submit
        self.is_current = worker.is_current
        self.wait_until_current = worker.wait_until_current
        self._worker = worker
        self._ports = ports
        self._adapter = adapter
        self._position = worker.counters.position
        self._session_ids = count(1)
        self._abort_callbacks: dict[int, ReplyCallback | None] = {}
        self._lock_callbacks: dict[int, ReplyCallback] = {}

    async def wait_for_session_database(self) -> SessionDatabase:
        return (await self._adapter.wait_for_link()).adapter.sessions

    def is_ready(self) -> bool:
        return self._ports.peer_state.is_ready

    def find_read_refusal(self, sql: str) -> Refusal | None:
        return self._ports.find_partial_read_refusal(sql)

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None:
        return self._ports.get_partial_copy_pattern()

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
        if self._adapter.link is not None:
            self._adapter.link.send_names()
        request_id = self._worker.register_reply(reply)
        self._worker.send_message(
            messages.SessionCommit(request_id, session_id, pickle.dumps(captured), idempotency_key)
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

    def _call_session_host(self, call: messages.SessionHostCall) -> None:
        def call_method() -> bytes:
            link = self._adapter.link
            method = link and getattr(link.adapter.sessions, call.method_name)
            return pickle.dumps(method and method(*pickle.loads(call.pickled_arguments)))

        def send_result(result: asyncio.Future[bytes]) -> None:
            if (error := result.exception()) is None:
                return self._worker.send_message(messages.SessionHostResult(call.request_id, result.result()))
            self._worker.report_failure(error)

        run_in_lane(call_method).add_done_callback(send_result)

    def _forget_session(self, session_id: int) -> None:
        del self._abort_callbacks[session_id]
        self._lock_callbacks.pop(session_id, None)
