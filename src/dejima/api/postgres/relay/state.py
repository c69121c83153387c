"""What the peer must know about a backend's settings and temporary objects."""

import math
from typing import Any, NamedTuple

from dejima.api import limits
from dejima.api.postgres.errors import check_limit
from dejima.api.postgres.relay.channel import Channel
from dejima.api.postgres.relay.idempotency import IdempotencyKey
from dejima.api.postgres.relay.views import TemporaryViews
from dejima.changes import LockSet
from dejima.database.postgresql.sessions import guard
from dejima.database.postgresql.sessions.database import SessionDatabase
from dejima.database.postgresql.sessions.guard import IDEMPOTENCY_KEY, LAST_TRANSACTION_ID
from dejima.database.postgresql.sessions.statements import (
    OUTCOME_SETTING,
    Kind,
    SessionStatement,
    get_string_value,
)
from dejima.runtime.service import SessionService
from dejima.sql import wire
from dejima.sql.functions import split_names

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
NEUTRAL_SETTINGS = split_names(
    f"{IDEMPOTENCY_KEY} application_name client_encoding client_min_messages datestyle extra_float_digits "
    "intervalstyle standard_conforming_strings timezone"
)
"""These either change no result, or are reported by the server."""
_MAX_CACHED_MODES_COUNT = 16
_MAX_SETTING_NAME_LENGTH = 256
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
    is_serializable: bool
    lock_timeout_seconds: float
    temporary_names: frozenset[str]
    foreign_names: frozenset[str]
    """The unqualified names that stand for other relations here than in the peer's lock plans."""


class SessionState:
    def __init__(self, service: SessionService, channel: Channel, database: SessionDatabase) -> None:
        self.database = database
        self.key = IdempotencyKey()
        self.last_transaction_id = ""
        self.modes_by_options: dict[str, Modes] = {}
        """By the options of BEGIN and SET TRANSACTION."""
        self.setting_names: set[str] = set()
        """Those that the client has set, apart from `NEUTRAL_SETTINGS`."""
        self.commit_locks: LockSet = {}
        """Those that the last COMMIT could not get."""
        self.is_customized = False
        """It may have temporary objects, or settings that a function has set."""
        self._has_uncommitted_modes = False
        self._service = service
        self._channel = channel
        self._backend = channel.backend
        self.views = TemporaryViews(channel, database.shared_tables)

    def replace_database(self, database: SessionDatabase) -> None:
        """Continue under new rules or a new schema. No transaction may be open."""
        database.adopt_connection(self._backend)
        self.views.shared_tables = database.shared_tables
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
        is_temporary = {
            name: flag == "t" for name, flag in relations if name not in self.views.requested_names
        }
        if len(self.modes_by_options) >= _MAX_CACHED_MODES_COUNT:
            self.modes_by_options.clear()
        modes = self.modes_by_options[options] = Modes(
            read_only == "on",
            not isolation.startswith("read"),
            isolation == "serializable",
            int(timeout_ms) / 1000 if timeout_ms else math.inf,
            frozenset(filter(is_temporary.get, is_temporary)),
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
        self.views.forget_uncommitted()
        if self._has_uncommitted_modes:
            self.modes_by_options.clear()
            self._has_uncommitted_modes = not ends_transaction

    async def has_permanent_relation(self, sql_names: list[str]) -> bool:
        return bool(
            await self._channel.run_calls(
                *(self._backend.build_call(_PERMANENT_SQL, name) for name in sql_names)
            )
        )

    def check_assignments(
        self, statement: SessionStatement, values: list[Any], *, has_write_token: bool
    ) -> bool:
        """Return whether `statement` changes a setting for the session. Raise `StepError` if it may not."""
        has_effect = False
        for assignment in statement.assignments:
            name = _get_setting_name(assignment.name, values)
            if assignment.value != "default" or (self._backend.role and name == "session_authorization"):
                parts = [
                    _get_token_value(token, values) if token[:1] in "'$" else token
                    for token in assignment.value_tokens
                ]
                guard.check_setting(name, None if None in parts else "".join(map(str, parts)))
            if name == "transaction_read_only" and statement.kind is Kind.DATA and not has_write_token:
                raise guard.build_forbidden_error(f"a read-only token cannot set {name}")
            if name not in NEUTRAL_SETTINGS and assignment.value != "default":
                check_limit("setting_count", len(self.setting_names), limits.MAX_STATEMENT_COUNT)
                self.setting_names.add(name[:_MAX_SETTING_NAME_LENGTH])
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
        settings = {
            IDEMPOTENCY_KEY: self.key.value.removeprefix(self.key.prefix),
            LAST_TRANSACTION_ID: self.last_transaction_id,
        }
        if statement.outcome_key:
            key = _get_token_value(statement.outcome_key, values)
            if key is None:
                key = await self._fetch_text(self._backend.build_call(f"SELECT {statement.outcome_key}"))
            outcome = await self._service.get_outcome(self.key.prefix + key)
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
