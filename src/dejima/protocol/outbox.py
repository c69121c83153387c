"""The effects that a node's components accumulate between two polls."""

from collections import Counter, deque
from collections.abc import Callable
from typing import Any

from dejima.engine.jobs import Job
from dejima.model.transactions import Outcome
from dejima.protocol.interface import Effects, ReplyCallback, ResultCallback
from dejima.protocol.messages import Message
from dejima.protocol.records import Record


class Outbox:
    def __init__(self, name: str) -> None:
        self._name = name
        self.counters: Counter[str] = Counter()
        self.loopback: deque[Message] = deque()
        """Messages from this node to itself."""
        self.record_count = 0
        self.durable_count = 0
        self._sync_requested_count = 0
        self._durability_waiters: deque[tuple[int, Callable[..., object], tuple[Any, ...]]] = deque()
        self._effects = Effects()

    def send(self, destination: str, message: Message) -> None:
        if destination == self._name:
            self.loopback.append(message)
        else:
            self._effects.messages.setdefault(destination, []).append(message)

    def reply(self, callback: ReplyCallback, outcome: Outcome) -> None:
        self._effects.replies.append((callback, outcome))

    def add_job(self, job: Job, on_result: ResultCallback) -> None:
        self._effects.jobs.append((job, on_result))

    def log(self, record: Record) -> None:
        """Append `record`. It becomes durable with the next sync."""
        self._effects.records.append(record)
        self.record_count += 1

    def call_when_durable(self, function: Callable[..., object], *arguments: Any) -> None:
        """Call `function` once every record logged so far is durable."""
        if self.durable_count == self.record_count:
            function(*arguments)
            return
        self._durability_waiters.append((self.request_sync(), function, arguments))

    def observe_durability(self, function: Callable[[], None]) -> None:
        """Call `function` once the record that was just logged is durable, without requesting a sync."""
        self._durability_waiters.append((self.record_count, function, ()))

    def request_sync(self) -> int:
        """Have every record logged so far made durable, and return the `durable_count` that shows it."""
        if self._sync_requested_count < self.record_count:
            self._sync_requested_count = self.record_count
            self._effects.needs_sync = True
        return self.record_count

    def handle_durable(self, record_count: int) -> None:
        self.durable_count = max(self.durable_count, record_count)
        waiters = self._durability_waiters
        while waiters and waiters[0][0] <= record_count:
            _, function, arguments = waiters.popleft()
            function(*arguments)

    def take_effects(self) -> Effects:
        effects, self._effects = self._effects, Effects()
        return effects
