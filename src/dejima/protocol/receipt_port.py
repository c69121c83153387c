"""Gives the keeper of receipts, which runs outside the protocol, its messages and its commits."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from dejima.engine.interface import Commit, ReceiptRow
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.receipt_messages import ReceiptMessage
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit

MAX_INBOX_MESSAGE_COUNT = 16_384
"""A message that is dropped is requested or sent again."""


@dataclass(eq=False)
class ReceiptPort:
    _membership_view: MembershipView
    _outbox: Outbox
    _groups: Groups
    _apply_queue: ApplyQueue

    def __post_init__(self) -> None:
        self.inbox: deque[tuple[str, ReceiptMessage]] = deque(maxlen=MAX_INBOX_MESSAGE_COUNT)
        self.on_message: Callable[[], None] = lambda: None

    def has_receipt_tables(self) -> bool:
        return bool(self._groups.receipt_groups)

    def add_group_listener(self, listener: Callable[[], None]) -> None:
        self._groups.listeners.append(listener)

    def handle_message(self, sender: str, message: ReceiptMessage) -> None:
        self._groups.get_common_group(message.group, sender)
        self.inbox.append((sender, message))
        self.on_message()

    def send_message(self, member: str, message: ReceiptMessage) -> None:
        if member in self._membership_view.listed_peers:
            self._outbox.send(member, message)

    def store_rows(self, rows: list[ReceiptRow], on_stored: Callable[[], None]) -> None:
        """Commit `rows` like a private write, so that the log, the mirror and the standbys have them too."""
        self._apply_queue.enqueue_local(QueuedCommit(Commit("", [], [], receipt_rows=rows), {}, on_stored))
