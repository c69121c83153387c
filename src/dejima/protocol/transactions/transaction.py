"""One write at its origin."""

import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from operator import itemgetter

from dejima.engine.interface import Accepted
from dejima.model.changes import LockSet, RowUpdate
from dejima.model.transactions import MemberReplies, Outcome, Statement
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import Captured, ReplyCallback
from dejima.protocol.messages import Delegate, Hint
from dejima.protocol.sequencer.locks import LockOwner

_LITERAL = re.compile(r"'[^']*'|\b\d+\b")
_get_name = itemgetter(0)


@lru_cache(256)
def _hash_template(sql: str) -> int:
    return hash(_LITERAL.sub("", sql))


@dataclass(slots=True, eq=False)
class Transaction:
    """Lasts from the write's arrival to its outcome, across any number of attempts."""

    statements: list[Statement]
    priority: int
    arrival_time: float
    key: str | None = None
    fingerprint: bytes = b""
    waiters: list[tuple[float, ReplyCallback]] = field(default_factory=list)
    """(deadline, callback) of each waiting client."""
    key_digest: bytes = b""
    attempt_id: AttemptId | None = None
    """The attempt that may commit this write. While it is set, no other runs it and none refuses it."""
    outcome: Outcome | None = None
    """Set once the outcome is certain, which is before it may be reported."""
    template: int | None = None
    is_likely_local: bool = False
    changed_groups: tuple[str, ...] = ()
    """This peer's groups that its last accepted trial has changed."""

    # Interactive transactions.
    session_templates: tuple[int, ...] = ()
    """See `compute_session_template`."""
    captured: Captured | None = None
    """Replayed in place of `statements`. That is valid only while `session_locks` are never released."""
    session: LockOwner | None = None
    """Holds `session_locks` whenever no attempt does."""
    session_locks: LockSet | None = None
    has_inherited_age: bool = False
    """It repeats one that got 40001, and so follows no younger attempt, whose abort would fail it again."""
    on_proposal: Callable[[int, Iterable[str]], None] | None = None
    """Receives the number and the participants of each attempt that proposes to commit it."""
    on_end: Callable[[Outcome | None], None] | None = None
    """Receives its outcome, or None if it does not run because of its idempotency key."""

    # What the operator sees.
    replies: MemberReplies | None = None
    """To its last attempt, as far as they have arrived."""
    pending_id: str = ""
    """The transaction id of its `pending` responses."""

    # Retries.
    abort_count: int = 0
    vote_timeout_count: int = 0
    """Each one lengthens the next vote deadline, so that a slow cascade can finish."""
    unavailable_count: int = 0
    """How often it was repeated so that a claim could avoid an unavailable member."""
    deferral_end_time: float = 0.0
    """When `RefusalDeferrer` last queued it. `max_queue_delay_ms` counts from then."""
    hints: tuple[Hint, ...] = ()
    has_yielded: bool = False
    """A write yields once, because its own trial may be what keeps the suspect from answering."""
    max_step_count: int = 60
    """Of a coalesced attempt that this write may share. `Vote.step_mask` has a bit for each step."""

    # Contention queues.
    may_queue: bool = True
    is_probe: bool | None = None
    """Whether its next turn only evaluates it. None until it has been in a turn."""

    # Transfers to the owner of a contended range.
    may_transfer: bool = True
    transferred_result: Accepted | None = None
    """The result of its own attempt's trial, which the owner's batches replay."""

    # Delegation.
    may_delegate: bool = True
    source: Delegate | None = None
    """The message by which a neighbor delegated this write, in place of `statements`."""
    ticket: int | None = None
    forwarded_update: RowUpdate | None = None
    """What this peer has delegated to a neighbor."""

    def get_template(self) -> int:
        """Return a cache key that is equal for writes that differ only in their literals.

        That of an interactive transaction follows from its locks, because a relayed one has no `statements`.
        """
        if self.template is None and self.session_locks is not None:
            self.template = hash(frozenset(map(_get_name, self.session_locks)))
        elif self.template is None:
            self.template = sum([_hash_template(statement.sql[:1024]) for statement in self.statements[:16]])
        return self.template


def sort_steps(transactions: list[Transaction]) -> None:
    """Put the interactive transactions of a batch first: no earlier step may change what they have read."""
    transactions.sort(key=lambda transaction: transaction.session is None)
