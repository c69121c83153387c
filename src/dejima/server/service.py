"""The `PeerService` of a real process."""

import asyncio
from collections.abc import Callable
from functools import partial
from time import monotonic, time
from typing import TypeVar, TypeVarTuple

from dejima.config.launch import PeerLaunch
from dejima.config.model import Group
from dejima.database.comparison import TableReport
from dejima.database.interface import Database, Reader
from dejima.protocol.interface import PeerStatus, ReplyCallback
from dejima.protocol.membership.plan import Files
from dejima.protocol.peer import Peer
from dejima.runtime.driver import Driver
from dejima.server.verification.verifier import Verifier
from dejima.transactions import Outcome, Refusal, Statement, Status, TransactionRequest

DRAIN_TIMEOUT_SECONDS = 3.0
DRAIN_CHECK_SECONDS = 0.01

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


class RunningPeer:
    def __init__(self, launch: PeerLaunch, peer: Peer, database: Database, driver: Driver) -> None:
        self.name = launch.name
        self.alliance = peer.alliance
        self.rules_version = 0
        self._peer = peer
        self._database = database
        self._driver = driver
        self._verifier = Verifier(launch, database, peer, driver)
        self._is_draining = False
        self._commit_listeners: list[Callable[[], None]] = []
        self._announced_position = peer.position
        driver.poll_listeners.append(self._announce_commits)
        peer.reconfiguration.listeners.append(self._handle_reconfiguration)

    def reload_files(self, launch: PeerLaunch) -> None:
        self._peer.reconfiguration.reload_files(Files(launch.alliance, launch.peer))
        self._driver.schedule_poll()

    def _handle_reconfiguration(self) -> None:
        self.alliance = self._peer.alliance
        self.rules_version += 1

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        if self._driver.suspension is not None:
            self._defer_call(self.submit, request, reply)
        elif refusal := self._check_admission(request.idempotency_key):
            reply(refusal)
        else:
            self._call_peer(self._peer.submit, request, reply, time())

    def get_outcome(self, idempotency_key: str) -> Outcome | None:
        if self._driver.suspension is not None:
            return Outcome(Status.PENDING)
        return self._call_peer(self._peer.get_outcome, idempotency_key, time())

    def begin_session(self) -> int:
        return self._call_peer(self._peer.begin_session, time())

    def execute_in_session(self, session_id: int, statement: Statement, reply: ReplyCallback) -> None:
        if not self._defer_call(self.execute_in_session, session_id, statement, reply):
            self._call_peer(self._peer.execute_in_session, session_id, statement, reply, time())

    def rollback_session(self, session_id: int, statement_count: int) -> None:
        if not self._defer_call(self.rollback_session, session_id, statement_count):
            self._call_peer(self._peer.rollback_session, session_id, statement_count, time())

    def commit_session(self, session_id: int, idempotency_key: str | None, reply: ReplyCallback) -> None:
        if self._defer_call(self.commit_session, session_id, idempotency_key, reply):
            return
        if refusal := self._check_admission(idempotency_key):
            self.close_session(session_id)
            reply(refusal)
        else:
            self._call_peer(self._peer.commit_session, session_id, idempotency_key, reply, time())

    def close_session(self, session_id: int) -> None:
        if not self._defer_call(self.close_session, session_id):
            self._call_peer(self._peer.close_session, session_id, time())

    def open_reader(self) -> Reader:
        return self._database.open_reader()

    async def verify_groups(self, groups: dict[str, Group]) -> list[TableReport]:
        return await self._verifier.verify_groups(groups)

    def add_commit_listener(self, listener: Callable[[], None]) -> None:
        self._commit_listeners.append(listener)

    def is_ready(self) -> bool:
        return self._peer.is_ready() and not (self._is_draining or self._driver.is_stopped)

    def get_status(self) -> PeerStatus:
        self._verifier.explain_refusals()
        status = self._peer.get_status(time())
        writer = self._driver.writer
        status.counters["log_syncs"] = writer.sync_count
        status.counters["sent_frames"] = self._driver.transport.sent_frame_count
        if not writer.is_mirror_available:
            status.state = "mirror_unavailable"
        return status

    async def drain_writes(self) -> None:
        """Refuse new writes, and wait until the accepted ones and all votes have an outcome."""
        self._is_draining = True
        self._peer.refuse_new_attempts(self._create_refusal("draining", "is shutting down"))
        deadline = monotonic() + DRAIN_TIMEOUT_SECONDS
        while monotonic() < deadline and not self._driver.is_stopped:
            status = self.get_status()
            if not (status.open_request_count or status.undecided_attempts):
                return
            await asyncio.sleep(DRAIN_CHECK_SECONDS)

    def _check_admission(self, idempotency_key: str | None) -> Outcome | None:
        """Return the refusal of a write that the process does not accept now."""
        if self._is_draining:
            refusal = self._create_refusal("draining", "is shutting down")
        elif not self._driver.writer.is_mirror_available:
            refusal = self._create_refusal("mirror_unavailable", "cannot reach its mirror")
        else:
            return None
        if idempotency_key is not None:
            # A refusal promises that the key never commits, so the protocol answers for keys it may know.
            outcome = self.get_outcome(idempotency_key)
            is_known = outcome is not None and outcome.status not in (Status.UNAVAILABLE, Status.OVERLOADED)
            if is_known or not self._peer.is_ready():
                return None
        return Outcome(Status.UNAVAILABLE, error=refusal)

    def _create_refusal(self, code: str, predicate: str) -> Refusal:
        return Refusal(Status.UNAVAILABLE, code, f"peer {self.name} {predicate}", self.name)

    def _defer_call(self, method: Callable[[*_Arguments], None], *arguments: *_Arguments) -> bool:
        """If the peer is suspended, repeat the call afterwards and return True."""
        suspension = self._driver.suspension
        if suspension is not None:
            suspension.deferred_calls.append(partial(method, *arguments))
        return suspension is not None

    def _call_peer(self, method: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        self._driver.schedule_poll()
        try:
            return method(*arguments)
        except Exception as error:
            self._driver.report_failure(error)
            raise

    def _announce_commits(self) -> None:
        position = self._peer.position
        if position != self._announced_position:
            self._announced_position = position
            for listener in self._commit_listeners:
                listener()
