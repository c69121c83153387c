"""The further locks of a transaction that stays in the server until its apply.

After the vote it must be able to commit. journal/native-sessions.md explains why these locks ensure that.
"""

from dejima.engine.backend import Operation
from dejima.engine.refusals import StepError
from dejima.frontends.pgwire.errors import QUERY_CANCELED, SqlError
from dejima.frontends.postgresql_relay.state import SessionState
from dejima.frontends.postgresql_relay.transaction import Transaction
from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet
from dejima.model.transactions import Status

LOCK_TIMEOUT_SECONDS = 1.0
"""In the plain database, COMMIT waits for no other session. Here it becomes a conflict after this long."""

_SERIALIZABLE_COMMITS: LockKey = ("dejima_internal.serializable_commits",)
"""The server fails a SERIALIZABLE transaction only if another one has committed since its snapshot."""


async def acquire_commit_locks(
    transaction: Transaction, state: SessionState, operations: list[Operation]
) -> None:
    """Raise a conflict if the commit could fail. The session's next transaction then locks first."""
    locks, serializable_locks = transaction.locks, dict[LockKey, int]()
    if (await transaction.get_modes()).is_serializable:
        serializable_locks[_SERIALIZABLE_COMMITS] = (
            EXCLUSIVE if transaction.effects.has_effect and not transaction.effects.exempt_table else WRITE
        )
    server_locks = (
        await _list_server_locks(transaction, state, operations)
        if transaction.effects.has_effect or transaction.effects.exempt_table
        else {}
    )
    state.commit_locks, locks.timeout_seconds = server_locks | serializable_locks, LOCK_TIMEOUT_SECONDS
    try:
        await locks.acquire_locks(server_locks, None)
        await locks.acquire_locks(serializable_locks, locks.snapshot_position)
    except SqlError as error:
        if error.sqlstate == QUERY_CANCELED:
            raise
        message = "another transaction holds a lock that the commit needs"
        raise locks.error or StepError("conflict", message, status=Status.OVERLOADED) from None
    state.commit_locks = {}


async def _list_server_locks(
    transaction: Transaction, state: SessionState, operations: list[Operation]
) -> LockSet:
    """Return locks that cover those of the backend which could block the apply of an earlier commit."""
    planner, insertion_locks = state.database.planner, dict[LockKey, int]()
    # The second update of a row locks its parent rows as an insertion does, even if its keys are unchanged.
    planner.add_operation_locks(
        [(table, None, new) for table, old, new in operations if old and new], insertion_locks
    )
    locks = {key: mode for key, mode in insertion_locks.items() if mode == READ}
    planner.add_table_locks(transaction.effects.locked_tables, locks)
    if transaction.effects.exempt_table:  # Once it is prepared, no rollback could release a row lock.
        planner.add_table_locks((run.claim.table.name for run in transaction.claim_runs), locks)
    else:
        await transaction.add_recheck_locks(locks)
    return locks
