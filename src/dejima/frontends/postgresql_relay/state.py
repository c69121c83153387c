"""What the peer must know about a backend's settings and temporary objects."""

import math
from typing import Any, NamedTuple

from dejima.backends.postgresql.sessions import guard
from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.backends.postgresql.sessions.guard import IDEMPOTENCY_KEY, LAST_TRANSACTION_ID
from dejima.backends.postgresql.sessions.statements import (
    OUTCOME_SETTING,
    Kind,
    get_string_value,
)
from dejima.frontends import limits
from dejima.frontends.pgwire.errors import check_limit
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.frontends.postgresql_relay.commands import is_true_parameter, unpack_type_oids
from dejima.frontends.postgresql_relay.idempotency import IdempotencyKey
from dejima.frontends.postgresql_relay.pooled_settings import PooledSettings
from dejima.frontends.postgresql_relay.prepared import Descriptions, PortalExecution
from dejima.frontends.postgresql_relay.views import TemporaryViews
from dejima.model.changes import LockSet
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
_NEUTRAL_SETTINGS = split_names(
    f"{IDEMPOTENCY_KEY} application_name client_encoding client_min_messages datestyle "
    "intervalstyle standard_conforming_strings timezone"
)
"""These either are reported by the server, or change only the results of code that reads them."""
_MAX_CACHED_MODES_COUNT = 16
_MAX_SETTING_NAME_LENGTH = 256
_SHOW_MODES = wire.build_call(b"""SELECT current_setting('transaction_isolation'),
    current_setting('transaction_read_only'), (1000 * min(nullif(extract(epoch FROM timeout), 0)))::int
FROM unnest(ARRAY[current_setting('lock_timeout'), current_setting('statement_timeout')]::interval[])
    AS timeout""")
_PERMANENT_SQL = "SELECT FROM pg_catalog.pg_class WHERE oid = to_regclass($1) AND relpersistence <> 't'"
_SHOW_CHAINED_MODES = [
    wire.build_call(b"SHOW transaction_" + name) for name in (b"isolation", b"read_only", b"deferrable")
]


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
        self.key = IdempotencyKey(channel)
        self.pooled_settings = PooledSettings(channel)
        self.last_transaction_id = ""
        self.modes_by_options: dict[str, Modes] = {}
        """By the options of BEGIN and SET TRANSACTION."""
        self.descriptions: Descriptions = {}
        """Like the modes, they depend on the search path and on temporary objects."""
        self.setting_names: set[str] = set()
        """Those that the client has set, apart from those of `is_neutral_setting`."""
        self.commit_locks: LockSet = {}
        """Those that the last COMMIT could not get."""
        self.is_customized = False
        """It may have temporary objects, or settings that a function has set."""
        self._has_set_time_zone = False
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
            _SHOW_MODES, self._backend.build_query_call(*self.database.planner.foreign_names_query)
        )
        (isolation, read_only, timeout_ms), *relations = (
            [(value or b"").decode(errors="replace") for value in row] for row in rows
        )
        relations = [each for each in relations if each[0] not in self.views.requested_names]
        if len(self.modes_by_options) >= _MAX_CACHED_MODES_COUNT:
            self.modes_by_options.clear()
        modes = self.modes_by_options[options] = Modes(
            read_only == "on",
            not isolation.startswith("read"),
            isolation == "serializable",
            int(timeout_ms) / 1000 if timeout_ms else math.inf,
            frozenset(name for name, is_temporary in relations if is_temporary == "t"),
            frozenset(name for name, _ in relations),
        )
        # A reload of the server's configuration can end a read-only default at any time.
        self._has_uncommitted_modes |= modes.is_read_only and "read only" not in options
        return modes

    async def fetch_chained_modes(self) -> str:
        """Return the modes of the open transaction, as options of BEGIN."""
        [isolation], [read_only], [deferrable] = await self._channel.run_calls(*_SHOW_CHAINED_MODES)
        access = "only" if read_only == b"on" else "write"
        negation = "" if deferrable == b"on" else "not "
        return f"isolation level {(isolation or b'').decode()} read {access} {negation}deferrable"

    def clear_key(self) -> None:
        """Outside a transaction, empty the backend's idempotency key and set its last transaction id."""
        if not self.key.is_known_empty():
            self.key.assign_value("")
        self._backend.defer_setting(LAST_TRANSACTION_ID, self.last_transaction_id)

    def has_one_time_zone(self) -> bool:
        """If not, a prepared statement may have read its literals in another zone than the current one."""
        return not (self._has_set_time_zone or self.is_customized)

    def forget_modes(self) -> None:
        self.modes_by_options.clear()
        self.descriptions.clear()
        self._has_uncommitted_modes = True

    def forget_uncommitted(self, *, ends_transaction: bool) -> None:
        """Discard what a rollback may have undone, or the end of a transaction may have reset."""
        self.views.forget_uncommitted()
        self.forget_uncommitted_modes(ends_transaction=ends_transaction)

    def forget_uncommitted_modes(self, *, ends_transaction: bool) -> None:
        if self._has_uncommitted_modes:
            self.modes_by_options.clear()
            self.descriptions.clear()
            self._has_uncommitted_modes = not ends_transaction

    async def has_permanent_relation(self, sql_names: list[str]) -> bool:
        return bool(
            await self._channel.run_calls(
                *(self._backend.build_call(_PERMANENT_SQL, name) for name in sql_names)
            )
        )

    def check_assignments(self, execution: PortalExecution, *, has_write_token: bool) -> bool:
        """Return whether `execution` changes a setting for the session. Raise `StepError` if it may not."""
        statement, values = execution.statement, execution.values
        has_effect = False
        for assignment in statement.assignments:
            name = _get_setting_name(assignment.name, values)
            value = None
            if assignment.value != "default" or (self._backend.role and name == "session_authorization"):
                parts = [
                    _get_token_value(token, values) if token[:1] in "'$" else token
                    for token in assignment.value_tokens
                ]
                value = None if None in parts else "".join(map(str, parts))
                guard.check_setting(name, value)
            if name == "transaction_read_only" and statement.kind is Kind.DATA and not has_write_token:
                raise guard.build_forbidden_error(f"a read-only token cannot set {name}")
            if not is_neutral_setting(name, value) and assignment.value != "default":
                check_limit("setting_count", len(self.setting_names), limits.MAX_STATEMENT_COUNT)
                self.setting_names.add(name[:_MAX_SETTING_NAME_LENGTH])
            if name in ("time", "timezone"):  # The first is of SET TIME ZONE.
                current = self._backend.parameters.get(b"TimeZone", b"").decode(errors="replace")
                self._has_set_time_zone |= (value or "").lower().removeprefix("zone") != current.lower()
            if name.startswith(_MODE_SETTINGS):
                self.forget_modes()
            is_local = assignment.is_local or is_true_parameter(execution.command, assignment.scope)
            has_effect |= not (is_local or name == IDEMPOTENCY_KEY)
        return has_effect

    def may_assign_key(self, execution: PortalExecution) -> bool:
        names = (_get_setting_name(each.name, execution.values) for each in execution.statement.assignments)
        return IDEMPOTENCY_KEY in names

    async def build_outcome_call(self, execution: PortalExecution) -> bytes:
        """Return a call that gives the backend the result of the dejima_outcome in `execution`."""
        token = execution.statement.outcome_key
        if (key := _get_token_value(token, execution.values)) is None:
            key = await self._fetch_text(self._backend.build_call(f"SELECT {token}"))
        elif key and token[1:].isdigit():  # A UUID, for one, has several spellings.
            type_oids = unpack_type_oids(execution.prepared.parameter_types)[int(token[1:]) - 1 :][:1]
            data = key.encode(self._backend.codec)
            key = await self._fetch_text(wire.build_call(b"SELECT $1::text", [data], type_oids))
        outcome = await self._service.get_outcome(self.key.prefix + key)
        return self._backend.build_setting_call(OUTCOME_SETTING, outcome.status.value if outcome else "")

    async def _fetch_text(self, call: bytes) -> str:
        [[value]] = await self._channel.run_calls(call)
        return (value or b"").decode(self._backend.codec, "replace")


def is_neutral_setting(name: str, value: str | None) -> bool:
    """Return whether a trial under the peer's settings can stand in for a backend with this one."""
    return name in _NEUTRAL_SETTINGS or (name == "extra_float_digits" and value in ("1", "2", "3"))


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
