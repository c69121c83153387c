"""What the peer must know about a backend's settings and temporary objects."""

import math
from typing import Any, NamedTuple

from dejima.api.context import ApiContext
from dejima.api.postgres.relay.channel import Channel
from dejima.api.postgres.relay.idempotency import IdempotencyKey
from dejima.database.postgresql.sessions import guard
from dejima.database.postgresql.sessions.database import SessionDatabase
from dejima.database.postgresql.sessions.guard import IDEMPOTENCY_KEY, LAST_TRANSACTION_ID
from dejima.database.postgresql.sessions.statements import (
    DDL_MESSAGE,
    OUTCOME_SETTING,
    Kind,
    SessionStatement,
    get_string_value,
)
from dejima.sql import wire

_MODE_SETTINGS = (
    "all",
    "characteristics",
    "default_transaction_",
    "lock_timeout",
    "search_path",
    "statement_timeout",
    "transaction",
)
"""The prefixes of the settings that `Modes` depends on."""
_READ_WRITE = wire.build_call(b"SET transaction_read_only = off")
_MAX_CACHED_MODES_COUNT = 16
_SHOW_MODES = wire.build_call(b"""SELECT current_setting('transaction_isolation'),
    current_setting('transaction_read_only'), (1000 * min(nullif(extract(epoch FROM timeout), 0)))::int
FROM unnest(ARRAY[current_setting('lock_timeout'), current_setting('statement_timeout')]::interval[])
    AS timeout""")
_PERMANENT_SQL = "SELECT FROM pg_catalog.pg_class WHERE oid = to_regclass($1) AND relpersistence <> 't'"
_SHOW_KEY = wire.build_call(f"SHOW {IDEMPOTENCY_KEY}".encode())


class Modes(NamedTuple):
    is_read_only: bool
    has_one_snapshot: bool
    """The isolation level is REPEATABLE READ or SERIALIZABLE."""
    lock_timeout_seconds: float
    has_temporary_objects: bool
    foreign_names: frozenset[str]
    """The unqualified names that stand for other relations here than in the peer's lock plans."""


class SessionState:
    def __init__(self, context: ApiContext, channel: Channel, database: SessionDatabase) -> None:
        self.database = database
        self.key = IdempotencyKey()
        self.last_transaction_id = ""
        self.modes_by_options: dict[str, Modes] = {}
        """By the options of BEGIN and SET TRANSACTION."""
        self._has_uncommitted_modes = False
        self._context = context
        self._channel = channel
        self._backend = channel.backend
        self._views: set[str] = set()
        self._uncommitted_views: set[str] = set()
        self._requested_views: set[str] = set()
        self._stale_views: set[str] = set()

    def replace_database(self, database: SessionDatabase) -> None:
        """Continue under new rules or a new schema. No transaction may be open."""
        database.adopt_connection(self._backend)
        self.database = database
        self.modes_by_options.clear()

    async def fetch_modes(self, options: str) -> Modes:
        """Ask the backend. This takes a snapshot."""
        rows = await self._channel.run_calls(
            _SHOW_MODES, self._backend.build_call(*self.database.planner.foreign_names_query)
        )
        (isolation, read_only, timeout_ms), *relations = (
            [(value or b"").decode(self._backend.codec, "replace") for value in row] for row in rows
        )
        is_temporary = {name: flag == "t" for name, flag in relations if name not in self._requested_views}
        if len(self.modes_by_options) >= _MAX_CACHED_MODES_COUNT:
            self.modes_by_options.clear()
        modes = self.modes_by_options[options] = Modes(
            read_only == "on",
            not isolation.startswith("read"),
            int(timeout_ms) / 1000 if timeout_ms else math.inf,
            any(is_temporary.values()),
            frozenset(is_temporary),
        )
        return modes

    async def fetch_begin_call(self) -> bytes:
        """Return a call that begins a transaction with the isolation level of the open one."""
        [(isolation, _, _)] = await self._channel.run_calls(_SHOW_MODES)
        return wire.build_call(b"BEGIN ISOLATION LEVEL %b READ WRITE" % (isolation or b""))

    def forget_modes(self) -> None:
        self.modes_by_options.clear()
        self._has_uncommitted_modes = True

    def forget_uncommitted(self, *, ends_transaction: bool) -> None:
        """Discard what a rollback may have undone, or the end of a transaction may have reset."""
        self._uncommitted_views.clear()
        if self._has_uncommitted_modes:
            self.modes_by_options.clear()
            self._has_uncommitted_modes = not ends_transaction

    def forget_views(self) -> None:
        self._views.clear()
        self._uncommitted_views.clear()

    def expire_views(self) -> bool:
        """Have the next `list_view_calls` drop the shared tables, and return whether there are any."""
        self._stale_views |= self._requested_views
        self._requested_views.clear()
        self.forget_views()
        return bool(self._stale_views)

    def has_views(self, names: frozenset[str]) -> bool:
        return names <= self._views | self._uncommitted_views

    def needs_view_calls(self) -> bool:
        return bool(self._stale_views) or len(self._views) < len(self._requested_views)

    async def define_views(self, names: frozenset[str]) -> None:
        """Create the shared tables `names` as temporary views, if they do not exist.

        One that a transaction creates may vanish with it. The next call outside one creates it again.
        """
        self._requested_views |= names
        if self._backend.status == wire.IDLE:
            missing_names = self._requested_views - self._views
            if missing_names or self._stale_views:
                self._requested_views -= missing_names
                await self._channel.run_calls(*self.list_view_calls(missing_names))
                self._views |= missing_names
                self._requested_views |= missing_names
        elif missing_names := set(names - self._views - self._uncommitted_views):
            sql = self.database.shared_tables.build_view_sql(missing_names, ())
            await self._channel.run_calls(self._backend.build_call(sql))
            self._uncommitted_views |= missing_names

    def list_view_calls(self, names: set[str]) -> list[bytes]:
        """Return calls that, outside a transaction, drop the expired views and create `names`."""
        sql = self.database.shared_tables.build_view_sql(names, self._stale_views)
        self._stale_views = set()
        return [_READ_WRITE, self._backend.build_call(sql)]

    async def check_temporary(self, sql_names: list[str]) -> None:
        """Raise `StepError` if one of `sql_names` is a permanent relation."""
        if await self._channel.run_calls(
            *(self._backend.build_call(_PERMANENT_SQL, name) for name in sql_names)
        ):
            raise guard.build_unsupported_error(DDL_MESSAGE)

    def check_assignments(
        self, statement: SessionStatement, values: list[Any], *, has_write_token: bool
    ) -> bool:
        """Return whether `statement` changes a setting for the session. Raise `StepError` if it may not."""
        has_effect = False
        for assignment in statement.assignments:
            name = _get_setting_name(assignment.name, values)
            if assignment.value != "default":
                parts = [
                    _get_token_value(token, values) if token[:1] in "'$" else token
                    for token in assignment.value_tokens
                ]
                guard.check_setting(name, None if None in parts else "".join(map(str, parts)))
            if name == "transaction_read_only" and statement.kind is Kind.DATA and not has_write_token:
                raise guard.build_forbidden_error(f"a read-only token cannot set {name}")
            if name.startswith(_MODE_SETTINGS):
                self.forget_modes()
            has_effect |= not (assignment.is_local or name == IDEMPOTENCY_KEY)
        return has_effect

    async def record_assignments(self, statement: SessionStatement, values: list[Any]) -> None:
        """Take over the idempotency key that a successful `statement` has set."""
        for assignment in statement.assignments:
            if _get_setting_name(assignment.name, values) in (IDEMPOTENCY_KEY, "all"):
                value = "" if assignment.value == "default" else _get_token_value(assignment.value, values)
                if value is None:
                    value = await self._fetch_text(_SHOW_KEY)
                self.key.assign_value(value, is_local=assignment.is_local)

    async def list_setting_calls(self, statement: SessionStatement, values: list[Any]) -> list[bytes]:
        """Return calls that give the backend the peer's values of the settings that `statement` may read."""
        settings = {IDEMPOTENCY_KEY: self.key.value, LAST_TRANSACTION_ID: self.last_transaction_id}
        if statement.outcome_key:
            key = _get_token_value(statement.outcome_key, values)
            if key is None:
                key = await self._fetch_text(self._backend.build_call(f"SELECT {statement.outcome_key}"))
            outcome = await self._context.service.get_outcome(key)
            settings = {OUTCOME_SETTING: outcome.status.value if outcome else ""}
        escaped = {name: value.replace("\\", "\\\\").replace("'", "''") for name, value in settings.items()}
        return [self._backend.build_call(f"SET {name} = E'{value}'") for name, value in escaped.items()]

    async def _fetch_text(self, call: bytes) -> str:
        [[value]] = await self._channel.run_calls(call)
        return (value or b"").decode(self._backend.codec, "replace")


def _get_token_value(token: str, values: list[Any]) -> str | None:
    """Return the text of a string or a bound parameter, or None if only the server can tell."""
    if token[:1] == "$" and token[1:].isdigit():
        value = values[int(token[1:]) - 1] if 0 < int(token[1:6]) <= len(values) else None
        return str(value) if isinstance(value, str | int) else "" if value is None else None
    return get_string_value(token)


def _get_setting_name(token: str, values: list[Any]) -> str:
    if (name := _get_token_value(token, values)) is None:
        raise guard.build_unsupported_error("the first argument of set_config must have type text")
    return name.lower()
