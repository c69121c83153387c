"""Tracks which statement each of a backend's prepared statements and portals would run."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.backends.postgresql.sessions.dump import lists_subscriptions
from dejima.backends.postgresql.sessions.guard import build_unsupported_error, check_plain_strings
from dejima.backends.postgresql.sessions.statements import (
    UNKNOWN_STATEMENT,
    Kind,
    SessionStatement,
    build_outcome_query,
)
from dejima.backends.postgresql.wire_values import LITERAL_OIDS, OPAQUE_VALUE, UNKNOWN_OIDS, ValueDecoder
from dejima.frontends import limits
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError, check_limit
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.frontends.postgresql_relay.commands import (
    MAX_INLINE_SQL_BYTES,
    MAX_NAME_BYTES,
    Command,
    decode_parameters,
    replace_sql,
    unpack_type_oids,
)
from dejima.sql import wire

_CLOSE_STATEMENT = SessionStatement(Kind.UTILITY)
_MAX_DESCRIPTION_COUNT = 256

Descriptions = dict[tuple[str, bytes, object], bytes]
"""The server's parameter types of new statements, by text, declared types and classifier version."""


class Prepared(Struct, eq=False):
    sql: str
    statement: SessionStatement
    database: SessionDatabase | None
    """The one that classified `sql`."""
    classifier_version: object = None
    parameter_types: bytes = b""
    """The counted list of the Parse message or, if `is_described`, of the server."""
    is_described: bool = False
    has_view_text: bool = False
    """The server's statement includes the definitions of shared tables."""


class PortalExecution(Struct, gc=False):
    command: Command
    prepared: Prepared
    statement: SessionStatement
    values: list[Any]
    """The bound parameters, if they are needed."""
    calls: list[bytes]
    """The peer's statements that precede `command`."""


_UNKNOWN, _CLOSE = Prepared("", UNKNOWN_STATEMENT, None), Prepared("", _CLOSE_STATEMENT, None)
_CURSOR = Prepared("", SessionStatement(keyword="fetch", is_repeatable=False), None)
_CONTROL_QUERIES: dict[bytes | None, Prepared] = {
    (sql := spelling + terminator).encode(): Prepared(
        sql, SessionStatement(kind, keyword, is_bare=kind is Kind.BEGIN), None
    )
    for keyword, kind in (("begin", Kind.BEGIN), ("commit", Kind.COMMIT), ("rollback", Kind.ROLLBACK))
    for spelling in (keyword, keyword.upper())
    for terminator in ("", ";")
}
"""The texts with which drivers begin and end a transaction. No schema changes their meaning."""


class PreparedStatements:
    """An entry changes only after the server has accepted the change."""

    def __init__(self, channel: Channel, descriptions: Descriptions) -> None:
        self._channel = channel
        self._backend = channel.backend
        self._statements: dict[bytes, Prepared] = {}
        self.portals: dict[bytes, Prepared] = {}
        self.portal_values: dict[bytes, list[Any]] = {}
        """The parameters of the portals that the peer needs again at a separate Execute."""
        self._descriptions = descriptions

    def resolve_command(self, command: Command, database: SessionDatabase) -> Prepared:
        """Return what `command` concerns, or raise `StepError` if a client may not send it."""
        if command.is_simple:
            self._statements.pop(b"", None)  # The server forgets it too, unless the peer answers the Query.
            if control := _CONTROL_QUERIES.get(command.sql):
                return control
        if command.sql is not None:
            return self._classify_text(command, command.sql, database)
        if command.statement_name == b"" and b"" not in self._statements:
            raise SqlError(errors.INVALID_SQL_STATEMENT_NAME, "unnamed prepared statement does not exist")
        if command.statement_name is not None:
            return self._find_statement(command.statement_name, database)
        if command.portal_name is not None:
            return self.portals.get(command.portal_name, _CURSOR)
        if command.is_simple:
            raise build_unsupported_error("the SQL port does not support fast-path function calls")
        return _CLOSE

    def resolve_execute(self, statement: SessionStatement, database: SessionDatabase) -> SessionStatement:
        """Return what the EXECUTE in `statement` does."""
        prepared = self._find_statement(self._encode_name(statement), database)
        inner = prepared.statement
        if (
            inner.kind is not Kind.DATA
            or inner.prepared_name is not None
            or inner.assignments
            or inner.outcome_key
        ):
            raise build_unsupported_error(
                f"EXECUTE cannot run {statement.prepared_name}; send its text instead"
            )
        pairs = zip(
            statement.execute_arguments or (), unpack_type_oids(prepared.parameter_types), strict=False
        )
        return replace(
            inner,
            keyword=statement.keyword,
            execute_arguments=[token if type_oid in LITERAL_OIDS else "" for token, type_oid in pairs],
            assignments=statement.assignments,
            is_unmanaged=False,
            is_ordinary=False,
            may_write=inner.may_write or statement.may_write,
            has_write=inner.has_write or statement.has_write,
            runs_unknown_code=inner.runs_unknown_code or statement.runs_unknown_code,
            has_effect=inner.has_effect or statement.has_effect,
            may_notify=inner.may_notify or statement.may_notify,
            sequence_setter_names=inner.sequence_setter_names | statement.sequence_setter_names,
            reads_sequence_value=inner.reads_sequence_value or statement.reads_sequence_value,
            needs_write_token=inner.needs_write_token or statement.needs_write_token,
            is_repeatable=inner.is_repeatable and statement.is_repeatable,
        )

    async def check_failed_portal(self, command: Command) -> None:
        """In a failed transaction, raise the server's error for an Execute of the portal of a failed Query.

        PostgreSQL 18 reads that portal's freed statements first, and a crash would restart the whole server.
        """
        is_unbound = command.portal_name == b"" and command.arguments is None and b"" not in self.portals
        if is_unbound and command.execution and not command.is_simple:
            await self._channel.run_calls(wire.build_message(b"D", b"P\0"))  # It fails if there is none.
            message = "current transaction is aborted, commands ignored until end of transaction block"
            raise SqlError(errors.IN_FAILED_SQL_TRANSACTION, message)

    async def send_command(
        self, command: Command, prepared: Prepared, calls: Sequence[bytes] = (), *, executes: bool = True
    ) -> None:
        """Relay `command` after the peer's `calls`. Without `executes`, omit its Query or Execute message."""
        if command.is_simple:
            if executes:
                if self._backend.status != wire.FAILED or prepared.statement.keyword == "rollback":
                    self.portals.pop(b"", None)  # The Query replaces it.
                await self._channel.relay_messages(command.execution, calls)
                command.has_completed = True
            return
        if command.has_parsed and command.statement_name:  # In a run that lost a conflict.
            await self._channel.run_calls(wire.build_message(b"C", b"S%b\0" % command.statement_name))
        if command.sql is not None and (command.statement_name or command.portal_name):
            self._check_limits(len(command.sql))
        elif command.portal_name:
            check_limit("portal_count", len(self.portals), limits.MAX_STATEMENT_COUNT)
        execution = command.execution if executes else b""
        needs_sync = prepared.statement.is_copy_in and bool(execution)
        messages = command.messages + execution + (wire.FLUSH if needs_sync else wire.SYNC)
        try:
            await self._channel.relay_messages(messages, calls, needs_sync=needs_sync)
        finally:
            if self._backend.has_parsed and command.statement_name is not None:
                self._statements[command.statement_name], command.has_parsed = prepared, True
        command.has_completed = bool(execution)
        if command.arguments is not None and self._backend.status != wire.IDLE:
            self.portals[command.portal_name or b""] = prepared
        elif name := command.closed_name:
            (self._statements if name.startswith(b"S") else self.portals).pop(name[1:], None)
            if name.startswith(b"P"):
                self.portal_values.pop(name[1:], None)

    async def record_statement(self, statement: SessionStatement, database: SessionDatabase) -> None:
        """Follow a successful PREPARE, DEALLOCATE or DISCARD ALL."""
        if statement.keyword == "prepare":
            inner = database.classify_statement(statement.query)
            name = self._encode_name(statement)
            parameter_types = await self._fetch_parameter_types(wire.build_message(b"D", b"S%b\0" % name))
            self._statements[name] = Prepared(
                statement.query, inner, database, database.classifier_version, parameter_types, True
            )
        elif statement.prepared_name:
            self._statements.pop(self._encode_name(statement), None)
        else:
            self._statements = {name: each for name, each in self._statements.items() if not name}

    def is_current(self, name: bytes, prepared: Prepared) -> bool:
        return self._statements.get(name) is prepared

    async def decode_arguments(
        self, execution: PortalExecution, database: SessionDatabase, on_snapshot: Callable[[], object] | None
    ) -> list[Any]:
        """Return the values that `execution` binds. `on_snapshot` precedes any request for their types.

        An untyped parameter with one use has the type of that use, as the lock plan assumes. With several
        uses, only the server knows which one decides the type, and so the value that the others see.
        """
        command, prepared = execution.command, execution.prepared
        if command.arguments is None:
            return []
        decoder = ValueDecoder(database.planner.enum_oids, self._backend.codec)
        type_oids = unpack_type_oids(prepared.parameter_types)
        values = decode_parameters(command, decoder, type_oids)
        repeated_indexes = prepared.statement.repeated_parameter_indexes
        if prepared.is_described or not prepared.sql or not (repeated_indexes or OPAQUE_VALUE in values):
            return values
        if not any(
            index >= len(type_oids) or type_oids[index] in UNKNOWN_OIDS
            for index, value in enumerate(values)
            if value is OPAQUE_VALUE or (index in repeated_indexes and value is not None)
        ):
            return values
        if on_snapshot is not None:
            on_snapshot()
        prepared.parameter_types = await self._describe_parameters(command, prepared)
        prepared.is_described = True
        return decode_parameters(command, decoder, unpack_type_oids(prepared.parameter_types))

    async def _describe_parameters(self, command: Command, prepared: Prepared) -> bytes:
        """A named statement keeps the types of its Parse, which may precede a change of the schema."""
        call = wire.build_message(b"D", b"S%b\0" % (command.statement_name or b""))
        if command.sql is None and command.statement_name:
            return await self._fetch_parameter_types(call)
        key = prepared.sql, prepared.parameter_types, prepared.classifier_version
        if (parameter_types := self._descriptions.get(key)) is None:
            if command.sql is not None:  # Its Parse message has the text after `replace_sql`.
                sql = command.messages[wire.HEADER.size :].split(b"\0", 2)[1]
                call = wire.build_description_call(sql, prepared.parameter_types)
            parameter_types = await self._fetch_parameter_types(call)
            if len(self._descriptions) >= _MAX_DESCRIPTION_COUNT:
                self._descriptions.clear()
            if len(prepared.sql) <= MAX_INLINE_SQL_BYTES:
                self._descriptions[key] = parameter_types
        return parameter_types

    async def _fetch_parameter_types(self, description_call: bytes) -> bytes:
        await self._channel.run_calls(description_call)
        return self._backend.descriptions[0][wire.HEADER.size :]

    def _check_limits(self, sql_length: int) -> None:
        """Bound the memory of named statements and portals, before one of `sql_length` is added."""
        check_limit(
            "prepared_statement_count", len(self._statements) + len(self.portals), limits.MAX_STATEMENT_COUNT
        )
        if sql_length > MAX_INLINE_SQL_BYTES:
            sql_length += sum(len(each.sql) for each in {*self._statements.values(), *self.portals.values()})
            check_limit("prepared_sql_length", sql_length, limits.MAX_REQUEST_BYTES)

    def _classify_text(self, command: Command, data: bytes, database: SessionDatabase) -> Prepared:
        codec = self._backend.codec
        try:
            # The server refuses invalid UTF-8 itself. In other encodings, a stray byte can hide a quote.
            sql = data.decode(codec, "surrogateescape" if codec == "utf-8" else "strict")
        except UnicodeDecodeError:
            raise build_unsupported_error(
                f"the statement is not valid {codec}; use client_encoding=UTF8"
            ) from None
        if "\\" in sql and self._backend.parameters[b"standard_conforming_strings"] != b"on":
            check_plain_strings(sql)
        if lists_subscriptions(sql):  # The dump of any other role omits them too.
            replace_sql(command, (sql := "SELECT WHERE false").encode())
        statement = database.classify_statement(sql)
        if statement.outcome_key:
            replace_sql(command, build_outcome_query(statement.outcome_key).encode(codec, "surrogateescape"))
        elif statement.keyword == "prepare":
            database.classify_statement(statement.query)
        return Prepared(sql, statement, database, database.classifier_version, command.parameter_types)

    def _find_statement(self, name: bytes, database: SessionDatabase) -> Prepared:
        prepared = self._statements.get(name, _UNKNOWN)
        if prepared.database is not None and prepared.classifier_version is not database.classifier_version:
            if prepared.has_view_text and prepared.database is not database:
                raise build_unsupported_error("a shared table may have changed; prepare the statement again")
            prepared.statement = database.classify_statement(prepared.sql)
            prepared.database, prepared.classifier_version = database, database.classifier_version
        return prepared

    def _encode_name(self, statement: SessionStatement) -> bytes:
        return (statement.prepared_name or "").encode(self._backend.codec, "surrogateescape")[:MAX_NAME_BYTES]
