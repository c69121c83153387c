"""A transaction that changes the schema. It is rolled back, and then runs as a migration of the peer."""

import json
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial

from dejima.backends.postgresql.schema.triggers import CONFIRMATION_SQL
from dejima.backends.postgresql.sessions import recording
from dejima.backends.postgresql.sessions.calls import COMMIT, RUN_DEFERRED_WORK
from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.backends.postgresql.sessions.ddl import replace_clock_defaults
from dejima.backends.postgresql.sessions.guard import build_unsupported_error
from dejima.backends.postgresql.sessions.statements import SessionStatement
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.engine.backend import Operation
from dejima.engine.migrations.steps import MAX_REPEATABLE_ROWS_LENGTH
from dejima.frontends import limits
from dejima.frontends.pgwire.errors import check_limit
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.frontends.postgresql_relay.locking import TransactionLocks
from dejima.frontends.postgresql_relay.prepared import PortalExecution, PreparedStatements
from dejima.frontends.postgresql_relay.state import Modes
from dejima.model.changes import EXCLUSIVE, LockSet
from dejima.protocol.sequencer.locks import PEER_LOCK
from dejima.sql import wire
from dejima.sql.repeatability import is_repeatable, list_called_names
from dejima.sql.text import quote_name
from dejima.sql.tokens import Tokens

_CODE_WORDS = ("function", "procedure", "references", "rename", "view")
_STORAGE_CALL, _TAKE_CALL = (
    wire.build_call(sql.encode()) for sql in (recording.STORAGE_SQL, recording.TAKE_SQL)
)


class Migration:
    def __init__(
        self,
        channel: Channel,
        database: SessionDatabase,
        statements: PreparedStatements,
        locks: TransactionLocks,
        operations: Sequence[Operation],
    ) -> None:
        """`operations` are those that preceded the first DDL statement."""
        self.read_locks = dict(locks.held)
        """No commit may change these between the rollback and the migration."""
        self.check_deferred_draws: Callable[[], Awaitable[None]] | None = None
        """Raises `StepError` if the deferred triggers have drawn a stored key."""
        self._channel = channel
        self._backend = channel.backend
        self._database = database
        self._statements = statements
        self._locks = locks
        self._first_statements = database.list_replay_sql(operations)
        self.is_unmanaged = not (operations or database.manages_new_tables)
        """So far it has used only unmanaged tables, so it can commit in its backend and needs no lock."""
        self._has_writes = False
        self._has_new_code = False
        """New functions, triggers or foreign keys may take any statement to any table."""
        self._may_set_sequences = False
        self._new_oids: set[int] = set()
        self._has_unrecorded_rows = False
        """It has changed rows of an unmanaged table that only the backend can commit."""

    async def execute_ddl(
        self, execution: PortalExecution, modes: Modes, setting_names: Iterable[str]
    ) -> None:
        """`setting_names` are those that the client has set."""
        if execution.values or not modes.temporary_names.isdisjoint(execution.statement.names):
            raise build_unsupported_error(
                "DDL on a permanent object cannot use parameters or temporary tables"
            )
        if execution.statement.may_reach_managed or not self.is_unmanaged:
            await self._lock_peer()
        await self._clear_capture_events()
        self._has_new_code |= not execution.statement.names.isdisjoint(_CODE_WORDS)
        execution.calls += [
            *recording.PREPARATION_CALLS,
            *self._list_flush_calls(),
            _STORAGE_CALL,
            recording.CATALOG_WRITES_CALL,
        ]
        has_rows = await self._send_command(execution)
        *old_storage, catalog_writes = self._backend.rows
        if await self._channel.run_calls(recording.CATALOG_WRITES_CALL) != [catalog_writes]:
            if self._backend.codec != "utf-8" and not execution.prepared.sql.isascii():
                data = execution.prepared.sql.encode(self._backend.codec, "surrogateescape")
                await self._channel.run_calls(
                    wire.build_call(recording.CHECK_ENCODING_SQL.encode(), [execution.command.sql or data])
                )
            sql = await self._remove_clock(execution.prepared.sql, execution.statement)
            if role := self._backend.role:  # It owns what it creates.
                sql = f"SET LOCAL ROLE {quote_name(role)}; {sql}\n;SET LOCAL ROLE NONE"
            names = json.dumps([*recording.SCRIPT_SETTINGS, *(name for name in setting_names if "." in name)])
            has_rows |= await self._channel.run_calls(
                self._backend.build_call(recording.APPEND_SQL, recording.encode_text(sql), names)
            ) == [[b"t"]]
            await self._record_computed_rows(execution.prepared.sql, recording.decode_storage(old_storage))
        if self._has_writes or self._first_statements:  # Their deferred triggers may write any table.
            await self._channel.run_calls(*self._backend.wrap_in_peer_role(recording.TRIGGERS_CALL))
        if has_rows:  # The script would repeat the writes without their triggers and foreign-key actions.
            raise build_unsupported_error(
                "a DDL statement cannot also write tables; send the writes separately"
            )

    def _list_flush_calls(self) -> list[bytes]:
        command = recording.build_flush_command(sets_sequences=self._may_set_sequences)
        return self._backend.wrap_in_peer_role(wire.build_call(command.encode()))

    async def _record_computed_rows(self, sql: str, before: dict[int, recording.TableStorage]) -> None:
        """Record the values that the DDL `sql` has computed, because another run may compute others."""
        after = recording.decode_storage(await self._channel.run_calls(_STORAGE_CALL))
        self._new_oids |= after.keys() - before.keys()
        rewritten_oids, commands = recording.list_rewritten_tables(before, after), []
        extended_oids = recording.list_extended_tables(before, after) - rewritten_oids
        repeats = not (rewritten_oids or extended_oids) or await self._is_repeatable(sql)
        for oid in rewritten_oids:
            table = after[oid]
            if not (table.is_guarded or oid in self._new_oids) or self.is_unmanaged:
                self._has_unrecorded_rows |= not repeats and table.byte_count > 0
            elif not repeats or table.byte_count <= MAX_REPEATABLE_ROWS_LENGTH:
                check_limit("migration_length", table.byte_count, limits.MAX_REQUEST_BYTES)
                commands.append(recording.build_copy_command(oid, is_repeatable=repeats))
        for oid in () if repeats else extended_oids:
            query = recording.build_fill_query(oid, before[oid].column_count)
            commands.append(f"INSERT INTO {recording.NAME} (text) {query}")
        if commands:
            await self._channel.run_calls(
                *self._backend.wrap_in_peer_role(*map(self._backend.build_call, commands))
            )

    async def _is_repeatable(self, sql: str) -> bool:
        tokens = Tokens(replace_clock_defaults(sql, "NULL"), POSTGRESQL_SYNTAX)
        query, names = recording.IMMUTABLE_FUNCTIONS_SQL.format("$1"), json.dumps(list_called_names(tokens))
        rows = await self._channel.run_calls(self._backend.build_call(query, names))
        return is_repeatable(tokens, {recording.decode_text(name) for (name,) in rows})

    async def _remove_clock(self, sql: str, statement: SessionStatement) -> str:
        """Return DDL that fills an added column with this transaction's time, whenever it runs."""
        if (
            statement.keyword != "alter"
            or not statement.ddl_targets
            or replace_clock_defaults(sql, "") == sql
        ):
            return sql
        [[literal, defaults]] = await self._channel.run_calls(
            self._backend.build_call(recording.CLOCK_DEFAULTS_SQL, *statement.ddl_targets)
        )
        sql = replace_clock_defaults(sql, (literal or b"").decode())
        return f"{sql}\n;{recording.decode_text(defaults)}"

    async def execute_statement(self, execution: PortalExecution, modes: Modes) -> None:
        """Run a statement other than DDL. Lock plans describe the old schema, so it locks whole tables."""
        statement, planner = execution.statement, self._database.planner
        if not statement.targets.isdisjoint(statement.shared_tables | modes.temporary_names):
            raise build_unsupported_error("a transaction with DDL cannot write shared or temporary tables")
        self._may_set_sequences |= "setval" in statement.names or statement.calls_writer or self._has_new_code
        if self.is_unmanaged and await self._record_unmanaged_writes(execution):
            await self._send_command(execution)
            if statement.targets:
                write_counts = self._backend.rows
                self._has_unrecorded_rows |= (
                    await self._channel.run_calls(recording.UNRECORDED_WRITES_CALL) != write_counts
                )
            return
        await self._lock_peer()
        tables = planner.table_names if self._has_new_code else planner.list_reachable_tables(statement)
        locks: LockSet = {}
        planner.add_table_locks(tables, locks)
        planner.add_table_locks(tables, self.read_locks)
        await self._locks.acquire_locks(
            locks, self._locks.snapshot_position if modes.has_one_snapshot else None
        )
        is_write = statement.may_write or self._has_new_code
        # Deferred triggers, a cursor's query and an operator can write too. The last reaches all tables.
        may_write_indirectly = statement.keyword in ("set", "fetch", "move") or tables == planner.table_names
        if not (is_write or may_write_indirectly):
            await self._send_command(execution)
            return
        execution.calls += recording.PREPARATION_CALLS
        if is_write or self._first_statements:  # ROLLBACK TO may have removed the triggers of `execute_ddl`.
            execution.calls += self._backend.wrap_in_peer_role(recording.TRIGGERS_CALL)
            self._has_writes = True
        execution.calls.append(recording.UNRECORDED_WRITES_CALL)
        await self._send_command(execution)
        await self._check_unrecorded_effects(self._backend.rows, statement.names)

    async def _check_unrecorded_effects(self, write_counts: list[wire.RawRow], names: Iterable[str]) -> None:
        """Refuse what the statement with `names` has done apart from changing rows."""
        if await self._channel.run_calls(recording.UNRECORDED_WRITES_CALL) != write_counts:
            raise build_unsupported_error(
                "a transaction with DDL cannot create temporary objects, run DDL in a function, or write a "
                "table on which the peer lacks TRIGGER or that has ALWAYS or REPLICA triggers or rules"
            )
        call = self._backend.build_call(recording.FIND_NOTIFICATION_SQL, json.dumps(sorted(names)))
        if await self._channel.run_calls(*self._backend.wrap_in_peer_role(call)):
            raise build_unsupported_error("a transaction with DDL cannot run a function that notifies")

    async def _record_unmanaged_writes(self, execution: PortalExecution) -> bool:
        """Return False unless the statement uses only unmanaged tables, and changes only those that it names.

        Its rows are recorded, because a later statement may still need the migration.
        """
        statement, backend = execution.statement, self._backend
        if statement.may_reach_managed or statement.calls_writer:
            return False
        if statement.targets:
            list_call = backend.build_call(recording.LIST_TABLES_SQL, json.dumps(sorted(statement.targets)))
            if await self._channel.run_calls(list_call, recording.FIND_CASCADE_CALL):
                return False
            execution.calls += [
                *recording.PREPARATION_CALLS,
                *backend.wrap_in_peer_role(recording.LISTED_TRIGGERS_CALL),
                recording.UNRECORDED_WRITES_CALL,
            ]
        return True

    async def _lock_peer(self) -> None:
        """A transaction with locks cannot wait for the checking process: that could cost it a conflict."""
        self.is_unmanaged = False
        load_checker = partial(self._locks.service.run_migration, "", read_locks={}, position=0)
        if not self._locks.held:
            await self._channel.wait_for_reply(load_checker)
        elif self._locks.held.get(PEER_LOCK) != EXCLUSIVE:
            load_checker(lambda _: None)
        await self._locks.acquire_locks({PEER_LOCK: EXCLUSIVE}, None)

    async def commit_in_backend(self) -> None:
        await self._channel.run_calls(*recording.PREPARATION_CALLS, RUN_DEFERRED_WORK)
        if self.check_deferred_draws is not None:
            await self.check_deferred_draws()
        await self._channel.run_calls(*recording.REMOVAL_CALLS, COMMIT)

    async def fetch_script(self) -> str:
        """Run the deferred work, and return SQL that has the transaction's effect, or "" if it has none."""
        if self._has_unrecorded_rows:
            raise build_unsupported_error(
                "the peer cannot repeat the changes of an unmanaged table; commit them without managed tables"
            )
        await self._clear_capture_events()
        triggers = self._backend.wrap_in_peer_role(recording.TRIGGERS_CALL) if self._first_statements else []
        write_counts = await self._channel.run_calls(
            *recording.PREPARATION_CALLS, *triggers, recording.UNRECORDED_WRITES_CALL, RUN_DEFERRED_WORK
        )
        if self.check_deferred_draws is not None:
            await self.check_deferred_draws()
        await self._check_unrecorded_effects(write_counts, ())
        rows = await self._channel.run_calls(
            *self._list_flush_calls(), *self._backend.wrap_in_peer_role(_TAKE_CALL)
        )
        statements = [recording.decode_text(row[0]) for row in rows]
        script = self._database.build_script([*self._first_statements, *statements])
        check_limit("migration_length", len(script), limits.MAX_REQUEST_BYTES)
        return script

    async def _send_command(self, execution: PortalExecution) -> bool:
        """Return whether the statement changed rows of a managed table."""
        try:
            await self._statements.send_command(execution.command, execution.prepared, execution.calls)
            return self._backend.capture.count_rows() > 0
        finally:
            self._backend.capture.reset()

    async def _clear_capture_events(self) -> None:
        """The server refuses to alter a table that has pending trigger events."""
        if self._has_writes or self._first_statements:  # ROLLBACK TO makes fired events pending again.
            backend = self._backend
            [[names]] = await self._channel.run_calls(backend.wrap_in_utf8(recording.CAPTURE_TRIGGERS_CALL))
            call = wire.build_call(CONFIRMATION_SQL.encode(), [backend.capture.confirmation_secret, names])
            await self._channel.run_calls(*backend.wrap_in_peer_role(backend.wrap_in_utf8(call)))
            self._backend.capture.reset()
