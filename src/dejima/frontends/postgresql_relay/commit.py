"""Commits a session's transaction through the peer."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from dejima.backends.postgresql.sessions import calls, protection
from dejima.backends.postgresql.sessions.guard import build_unsupported_error
from dejima.backends.postgresql.sessions.runner import PREPARE_REFUSED
from dejima.frontends.context import RelayContext
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError, SqlError, check_outcome
from dejima.frontends.postgresql_relay.channel import BackendLostError, Channel
from dejima.frontends.postgresql_relay.commit_locks import acquire_commit_locks
from dejima.frontends.postgresql_relay.idempotency import RepeatedKeyError, get_responses
from dejima.frontends.postgresql_relay.migration import Migration
from dejima.frontends.postgresql_relay.state import SessionState
from dejima.frontends.postgresql_relay.transaction import Transaction
from dejima.frontends.tokens import WRITE_ACCESS
from dejima.model.transactions import Outcome, Refusal
from dejima.protocol.interface import Captured, ReplyCallback
from dejima.sql import wire

_REPETITION_MESSAGE = (
    "the idempotency key has already committed this transaction, so its session settings, LISTEN commands, "
    "held cursors and temporary rows were not all repeated"
)
_REPLAY_MESSAGE = (
    "the transaction's rows are committed, but its notifications, settings, held cursors and temporary "
    "tables were rolled back"
)
_DISCARD_SEQUENCES = wire.build_call(b"DISCARD SEQUENCES")
"""After a repeated idempotency key, `currval` would return a key that the first run did not generate."""
_FIND_TRANSACTION_ID = wire.build_call(
    b"SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
)


def _remove_values(outcome: Outcome) -> Outcome:
    """The peer's role has produced the detail and the further lines, which may quote any row."""
    if (refusal := outcome.error) is None or refusal.code == PREPARE_REFUSED:
        return outcome
    return replace(outcome, error=replace(refusal, message=refusal.message.partition("\n  ")[0], detail=""))


def _build_prepare_error(table: str, refusal: Refusal) -> Exception:
    return build_unsupported_error(
        f"a transaction that uses the unmanaged table {table} and also writes managed tables or has an "
        f"idempotency key needs PREPARE TRANSACTION, but the server answers: {refusal.message}. "
        f"Add {table} to managed_tables and remove it from exempt_tables, or {refusal.detail}"
    )


class Committer:
    def __init__(self, context: RelayContext, channel: Channel, state: SessionState) -> None:
        self._context = context
        self._channel = channel
        self._backend = channel.backend
        self._state = state
        self._is_lent = False
        """Trials and the apply may use the backend, until the outcome arrives."""
        self._on_outcome: Callable[[], None] | None = None

    def defer_until_outcome(self, callback: Callable[[], None]) -> bool:
        """If the peer still needs the backend, arrange for `callback` to follow that and return True."""
        self._on_outcome = callback if self._is_lent else None
        return self._is_lent

    async def commit_transaction(self, transaction: Transaction) -> None:
        """Commit and end the backend's transaction, or raise `SqlError` or `StepError`."""
        effects = transaction.effects
        if self._channel.client.access != WRITE_ACCESS:
            return await self._end_read_only(transaction)
        if transaction.transcript.is_repetition():
            return await self._commit_repetition(transaction)
        if effects.has_unlocked_reads:
            raise build_unsupported_error(
                "a transaction that was read-only or imported a snapshot cannot write"
            )
        if transaction.migration is not None:
            return await self._commit_migration(transaction, transaction.migration)
        await transaction.fill_held_cursors()
        read_table = ""
        if (
            effects.has_effect
            and not effects.exempt_table
            and (await transaction.get_modes()).is_serializable
        ):
            call = self._backend.wrap_in_utf8(calls.FIND_UNMANAGED_READ)
            for (name,) in await self._channel.run_calls(call):
                read_table = (name or b"").decode(errors="replace")
        if self._state.database.deferred_sql or effects.has_unmanaged_writes():
            await transaction.run_deferred_work()
        has_unmanaged_rows = bool(effects.exempt_table)  # A deferred trigger may have written them.
        effects.exempt_table = effects.exempt_table or read_table
        await self._commit_operations(
            transaction, has_unmanaged_rows=has_unmanaged_rows, has_unmanaged_reads=bool(read_table)
        )

    async def _end_read_only(self, transaction: Transaction) -> None:
        """Roll back the transaction of a read-only token, unless it has changed its own session."""
        if not transaction.effects.has_session_effect:
            await self._channel.run_calls(calls.ROLLBACK)
        elif await self._channel.run_calls(calls.SET_READ_ONLY, _FIND_TRANSACTION_ID):
            raise SqlError(errors.READ_ONLY_SQL_TRANSACTION, "cannot commit a write: the token is read-only")
        else:
            await self._channel.run_calls(calls.COMMIT)  # It fills the held cursors in read-only mode.

    async def _commit_repetition(self, transaction: Transaction) -> None:
        """Commit the commands of a repetition that only change the session. No other has run."""
        transaction.transcript.check_requests()
        await self._channel.run_calls(_DISCARD_SEQUENCES, calls.COMMIT)
        if transaction.effects.has_session_effect:
            raise SqlError(errors.TRANSACTION_RESOLUTION_UNKNOWN, _REPETITION_MESSAGE, "status=committed")

    async def _commit_operations(
        self, transaction: Transaction, *, has_unmanaged_rows: bool, has_unmanaged_reads: bool
    ) -> None:
        """Unless the transaction did more than change rows, it rolls back and becomes an ordinary step."""
        locks, transcript, effects = transaction.locks, transaction.transcript, transaction.effects
        stays_open = effects.needs_backend_commit()
        has_one_snapshot = stays_open and (await transaction.get_modes()).has_one_snapshot
        operations = await transaction.finish_capture(rolls_back=not stays_open)
        work = transcript.build_work() if (key := transaction.key) else Captured([], [])
        work.operations = operations
        work.needs_prepare, work.has_unmanaged_reads = has_unmanaged_rows, has_unmanaged_reads
        work.connection_id = self._backend.process_id if stays_open else None
        work.snapshot_position = locks.snapshot_position if has_one_snapshot else None
        self._backend.has_prepared = False
        if stays_open:
            await acquire_commit_locks(transaction, self._state, work.operations)
        if locks.error is not None:
            raise locks.error
        if stays_open:
            self._is_lent = True
            self._state.database.lend_connection(self._backend, work.operations)
        outcome = await self.wait_for_outcome(
            partial(self._context.service.commit_session, locks.take_session(), work, key or None)
        )
        has_committed = await self._reclaim_backend() if stays_open else None
        if outcome.is_repetition:
            self._backend.deferred_calls["sequences"] = _DISCARD_SEQUENCES
        if outcome.error is not None and outcome.error.code == PREPARE_REFUSED:
            raise _build_prepare_error(effects.exempt_table, outcome.error)
        try:
            check_outcome(outcome)
        except SqlError as error:
            if self._backend.has_prepared and effects.has_effect:  # The backend has kept its settings.
                raise FatalError(error.sqlstate, str(error)) from None
            raise
        if key:
            transcript.check_results(work.results, outcome.results)
        if has_committed is False and effects.has_effect:
            raise SqlError(errors.TRANSACTION_RESOLUTION_UNKNOWN, _REPLAY_MESSAGE, "status=committed")
        if key and not (has_committed or self._backend.has_prepared) and effects.has_session_effect:
            if transcript.responses is not None and not transcript.is_sent and get_responses(outcome.results):
                raise RepeatedKeyError(outcome.results)
            raise SqlError(errors.TRANSACTION_RESOLUTION_UNKNOWN, _REPETITION_MESSAGE, "status=committed")

    async def _commit_migration(self, transaction: Transaction, migration: Migration) -> None:
        protection.check_protections(
            await self._channel.run_in_lane(self._state.database.fetch_definitions),
            await self._channel.run_calls(*protection.DIGEST_CALLS),
            is_token=not self._backend.role,
        )
        if migration.is_unmanaged and not transaction.key:
            return await migration.commit_in_backend()
        if transaction.effects.has_effect or transaction.effects.exempt_table:
            raise build_unsupported_error(
                "a transaction with DDL cannot also have notifications, session settings, held cursors, or "
                "writes to temporary or exempt tables"
            )
        script = await migration.fetch_script()
        await self._channel.run_calls(calls.ROLLBACK)
        if transaction.locks.error is not None:
            raise transaction.locks.error
        if script and transaction.key:
            raise build_unsupported_error("a transaction with DDL cannot have an idempotency key")
        service, position = self._context.service, transaction.locks.get_position()

        def run_migration(reply: ReplyCallback) -> None:
            """The migration queues for the peer lock before the session releases it."""
            service.run_migration(script, reply, migration.read_locks, position)
            transaction.locks.release_locks()

        if script:
            check_outcome(await self.wait_for_outcome(run_migration))

    async def wait_for_outcome(self, submit: Callable[[ReplyCallback], None]) -> Outcome:
        start_time = time.monotonic()

        def record_outcome(reply: ReplyCallback, outcome: Outcome) -> None:
            self._is_lent, self._state.last_transaction_id = False, outcome.transaction_id
            self._context.record_outcome(outcome, start_time)
            if self._on_outcome is not None:
                self._on_outcome()
            reply(outcome)

        outcome: Outcome = await self._channel.wait_for_reply(
            lambda reply: submit(partial(record_outcome, reply))
        )
        return _remove_values(outcome) if self._backend.role else outcome

    async def _reclaim_backend(self) -> bool | None:
        """End the backend's transaction. Return whether the apply committed it, or None if it did not try."""
        has_committed: bool | None = await self._channel.wait_for_reply(
            partial(self._state.database.reclaim_connection, self._backend)
        )
        if self._backend.status != wire.IDLE:
            with suppress(BackendLostError):
                await self._channel.wait_until_ready()
                await self._channel.run_calls(calls.ROLLBACK)
        return has_committed
