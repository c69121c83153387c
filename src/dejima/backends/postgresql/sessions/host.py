"""What the writer's adapter needs of the SQL port, whose sessions may belong to other processes."""

from collections.abc import Sequence
from typing import Protocol

from dejima.backends.postgresql.apply.store import Statement
from dejima.engine.interface import Commit, OpenCommit, Trial, TrialRequest
from dejima.model.transactions import Refusal


class SessionHost(Protocol):
    """`SessionDatabase` documents the methods. A host that lacks the session returns None or False."""

    def run_trial(self, request: TrialRequest) -> Trial | None: ...

    def commit_in_session(self, commit: OpenCommit, statements: Sequence[Statement]) -> bool: ...

    def prepare_session(self, connection_id: int, commit: Commit) -> Refusal | bool | None: ...

    def abort_session(self, process_id: int) -> bool: ...

    def abort_transactions(self) -> None: ...

    def abort_waiting_writers(self) -> None: ...
