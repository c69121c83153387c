"""Decides whether a revision at the origin replays the clients' SQL or runs it again.

A second run of `now()` or of a key generator gives another row than the one that was sent, which aborts the
attempt. Step 0 reads the same state in every revision, so it is always replayed. A later step of a batch
follows the putbacks of the changes that returned to earlier steps, and is replayed if it read none of them.
"""

from dataclasses import dataclass

from dejima.engine.interface import Accepted
from dejima.model.changes import LockSet, merge_locks
from dejima.model.spans import have_conflict
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.transactions.transaction import Transaction


@dataclass(slots=True)
class ClientRun:
    """The first execution of the clients' SQL of an attempt."""

    _results: Results
    _locks: LockSet
    replays_all_steps: bool

    def get_replayed_result(self, index: int) -> Accepted | None:
        result = self._results.get(index) if index == 0 or self.replays_all_steps else None
        return result if type(result) is Accepted else None

    def is_replay_valid(self, results: Results, transactions: dict[int, Transaction]) -> bool:
        """Return whether each step of the revision with `results` would have read what it first read."""
        written: LockSet = {}
        for index, first in self._results.items():
            result = results[index]
            if type(first) is not type(result):
                return False
            if isinstance(first, Accepted) and isinstance(result, Accepted):
                lock_sets = first.locks or self._locks, transactions[index].session_locks or {}
                if any(have_conflict(locks, written) for locks in lock_sets):
                    return False
                if index < len(results) - 1:
                    merge_locks(written, result.putback_locks or {})
        table_locks = {key: mode for key, mode in self._locks.items() if key[1:] in ((), (None,))}
        return not have_conflict(table_locks, written)
