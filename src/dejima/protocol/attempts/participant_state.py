"""The state of one attempt at one participant."""

from typing import NamedTuple

from dejima.database.interface import Accepted, Operations, StepResult
from dejima.protocol.attempts.cascade import Cascade
from dejima.protocol.clock import Clock
from dejima.protocol.locks import LockOwner
from dejima.protocol.messages import Header, Hint, VoteType
from dejima.protocol.records import Prepared
from dejima.protocol.transactions.table import Transaction
from dejima.protocol.witness_messages import CommitRecord
from dejima.transactions import Outcome, Refusal


class Execution(NamedTuple):
    """A trial whose locks were granted."""

    results: dict[int, StepResult]
    operations: Operations
    chunks: tuple[bytes, ...] = ()


class Revision(NamedTuple):
    """An execution with a prepare record. The decision may name any revision of the attempt."""

    record: Prepared
    outcomes: dict[Transaction, Outcome]


class ParticipantState(LockOwner):
    __slots__ = (
        "attempt_id",
        "awaited_hints",
        "cascade",
        "client_result",
        "commit_record",
        "execution",
        "failed_steps",
        "header",
        "hints",
        "is_applied",
        "is_blocking",
        "is_decided",
        "is_rechecked",
        "predecessors",
        "refusals",
        "requests",
        "revision",
        "revisions",
        "start_tick",
        "start_time",
        "verdict",
    )

    def __init__(self, header: Header, requests: dict[int, Transaction], clock: Clock) -> None:
        super().__init__((header.priority, header.coordinator, header.number))
        self.header = header
        self.attempt_id = (header.coordinator, header.number)
        self.requests = requests
        """The writes that this peer runs in the attempt, by step index."""
        self.start_tick = clock.tick
        self.start_time = clock.now
        self.cascade = Cascade()
        self.awaited_hints: tuple[Hint, ...] = ()
        self.predecessors: tuple[ParticipantState, ...] = ()
        """The pipelined attempts whose undecided results the execution read."""

        self.execution: Execution | None = None
        self.client_result: Accepted | None = None
        """The first run of step 0's SQL, once later revisions replay it."""
        self.verdict = VoteType.BLOCKED
        self.refusals: dict[int, Refusal] | None = None
        self.failed_steps: tuple[int, ...] = ()
        self.hints: tuple[Hint, ...] = ()
        self.is_rechecked = False
        self.is_blocking = False

        self.revisions: dict[int, Revision] = {}
        self.revision: Revision | None = None
        """Of the current execution, once it is prepared. After the decision, the one that committed."""
        self.commit_record: CommitRecord | None = None
        self.is_decided = False
        self.is_applied = False

    def is_speculative(self) -> bool:
        """Return whether the verdict depends on an attempt that is still undecided."""
        return self.verdict is not VoteType.ABORTED and not all(
            other.is_decided for other in self.predecessors
        )
