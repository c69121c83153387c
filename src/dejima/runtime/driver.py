"""Runs a protocol state machine on sockets, a log and the system clock."""

import asyncio
import math
from collections.abc import Callable
from functools import partial
from time import time
from typing import Any, Protocol

from dejima.engine.jobs import RunTrials
from dejima.protocol.interface import Effects, Node, ProtocolViolationError, ResultCallback
from dejima.runtime.jobs import JobRunner
from dejima.runtime.lanes import TIME_SLICE_SECONDS
from dejima.runtime.transport import Transport
from dejima.runtime.writer import LogWriter

TIMER_RESOLUTION_SECONDS = 0.001
TIMER_SLACK_SECONDS = 0.05
MAX_TIMER_SECONDS = 1.0
"""Bounds how late a deadline fires after the system clock has jumped."""


class Sender(Protocol):
    def send_messages(self, node: str, messages: list[Any], /) -> None: ...


class EventDriver:
    """Polls the node once per event-loop pass, after all ready input, so that batches need no timer.

    After any unexpected exception the node's state is unknown, and none of its effects are executed again.
    """

    def __init__(self, node: Any, sender: Sender, on_failure: Callable[[BaseException], None]) -> None:
        """`node` has the methods of `Node` that concern no log."""
        self._node: Node = node
        self._sender = sender
        self.send_channel_batches: Callable[[dict[int, Any]], None] = lambda _: None
        self.poll_listeners: list[Callable[[], None]] = []
        self._loop = asyncio.get_running_loop()
        self._on_failure = on_failure
        self.is_stopped = False
        self.job_runner: JobRunner | None = None
        """A peer needs one before its first poll."""
        self._unsent: dict[str, list[Any]] = {}
        self._results: list[tuple[ResultCallback, Any]] = []
        self._is_poll_scheduled = self._is_starting_jobs = False
        self._needs_sync = False
        self._syncing_count: int | None = None
        """The record count that the running sync covers."""
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf

    def schedule_poll(self) -> None:
        if not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._loop.call_soon(self._poll)

    def may_communicate(self) -> bool:
        """A mirror is part of its peer: without it, the peer is silent, so that others refuse promptly."""
        raise NotImplementedError

    def handle_messages(self, sender: str, messages: list[Any]) -> None:
        if not self.may_communicate():
            return
        self.schedule_poll()
        now = time()
        try:
            for message in messages:
                self._node.handle_message(sender, message, now)
        except ProtocolViolationError:
            raise
        except Exception as error:
            self.report_failure(error)

    def call_node(self, handler: Callable[..., object], *arguments: object) -> None:
        """Call `handler` with `arguments` and the time."""
        if self.is_stopped:
            return
        self.schedule_poll()
        try:
            handler(*arguments, time())
        except Exception as error:
            self.report_failure(error)

    def report_failure(self, error: BaseException) -> None:
        self.is_stopped = True
        self._on_failure(error)

    def _poll(self) -> None:
        """Poll again for jobs that finish at once, so that all records of this pass share one sync."""
        try:
            if self._syncing_count is not None:
                self._check_sync()
            self._is_poll_scheduled, now = False, time()
            end_time = now + TIME_SLICE_SECONDS
            while not self.is_stopped:
                self._execute_effects(now)
                if not self._results or (now := time()) >= end_time:
                    break
            if self._unsent:
                self._send_messages()
            for listener in () if self.is_stopped else self.poll_listeners:
                listener()
            if self._needs_sync:
                self._start_sync()
            if self._results and not self.is_stopped:
                self.schedule_poll()
            if not (self._is_poll_scheduled or self.is_stopped):
                self._schedule_deadline()
        except Exception as error:
            self.report_failure(error)

    def _execute_effects(self, now: float) -> None:
        if results := self._results:
            self._results = []
            for callback, result in results:
                self._node.handle_result(callback, result, now)
        effects = self._node.poll(now)
        self._append_records(effects)
        if effects.channel_batches:
            self.send_channel_batches(effects.channel_batches)
        if self._unsent:
            for destination, messages in effects.messages.items():
                self._unsent.setdefault(destination, []).extend(messages)
        else:
            self._unsent = effects.messages
        for reply, outcome in effects.replies:
            reply(outcome)
        self._is_starting_jobs = True
        for job, callback in effects.jobs:
            assert self.job_runner is not None
            if self._unsent and type(job) is RunTrials:
                self._send_messages()
            self.job_runner.start_job(job, partial(self._add_result, callback))
        self._is_starting_jobs = False

    def _send_messages(self) -> None:
        """Send one frame per node. Only trials take long enough to justify a frame before the pass ends."""
        unsent, self._unsent = self._unsent, {}
        if self.may_communicate():
            for destination, messages in unsent.items():
                self._sender.send_messages(destination, messages)

    def _add_result(self, callback: ResultCallback, result: Any) -> None:
        self._results.append((callback, result))
        if not self._is_starting_jobs:
            self.schedule_poll()

    def _check_sync(self) -> None:
        pass

    def _append_records(self, effects: Effects) -> None:
        pass

    def _start_sync(self) -> None:
        pass

    def _schedule_deadline(self) -> None:
        """Leave a timer that fires a little early in place, because moving it often costs more."""
        deadline = self._node.get_deadline()
        if self._timer_deadline <= deadline <= self._timer_deadline + TIMER_SLACK_SECONDS:
            return
        now = time()
        if deadline <= now:
            self.schedule_poll()
            return
        if self._timer is not None:
            self._timer.cancel()
        delay = min(deadline - now, MAX_TIMER_SECONDS)
        self._timer_deadline = deadline
        if deadline == math.inf:
            return
        self._timer = self._loop.call_later(delay + TIMER_RESOLUTION_SECONDS, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_deadline = None, math.inf
        self.schedule_poll()


class Driver(EventDriver):
    """The driver of a node's main process, which has the log."""

    def __init__(
        self, node: Node, writer: LogWriter, transport: Transport, failure: asyncio.Future[BaseException]
    ) -> None:
        super().__init__(node, transport, lambda error: None if failure.done() else failure.set_result(error))
        self.writer = writer
        self.transport = transport

    def may_communicate(self) -> bool:
        return self.writer.is_mirror_available and not self.is_stopped

    def handle_unreachable(self, node: str) -> None:
        self.call_node(self._node.handle_unreachable, node)

    def handle_failover(self, node: str) -> None:
        self.call_node(self._node.handle_failover, node)

    def request_sync(self) -> None:
        """Make the records durable whose sync the node has not requested."""
        self._needs_sync = True
        self.schedule_poll()

    def is_syncing(self) -> bool:
        return self._needs_sync or self._syncing_count is not None

    async def close(self) -> None:
        """Stop polling. Buffered records are dropped, as in a crash: nothing depends on them."""
        self.is_stopped = True
        if self.job_runner is not None:
            self.job_runner.close()
        await self.writer.close()

    def _check_sync(self) -> None:
        self.writer.check_completion()

    def _append_records(self, effects: Effects) -> None:
        log = self.writer.log
        if effects.records:
            log.append_records(effects.records)
        if log.needs_checkpoint():
            log.append_checkpoint(self._node.create_checkpoint())
        if effects.needs_sync or log.needs_flush:
            self._needs_sync = True

    def _start_sync(self) -> None:
        """Call this last in a pass: it wakes kernel threads that can take the core (journal/log-syncs.md)."""
        if self._syncing_count is not None:
            self.writer.check_completion()
        if self._syncing_count is None and not self.is_stopped:
            self._needs_sync, self._syncing_count = False, self.writer.log.record_count
            self.writer.start_sync(self._finish_sync)

    def _finish_sync(self, error: BaseException | None) -> None:
        record_count, self._syncing_count = self._syncing_count, None
        assert record_count is not None
        if error is not None:
            self.report_failure(error)
        self.call_node(self._node.handle_durable, record_count)
