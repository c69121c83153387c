"""The system variables of a session. A value that the peer would not honor is refused."""

import copy
import re

from dejima.backends.mysql.native_results import CLIENT_MODES, ServerProfile, VariableValue
from dejima.frontends import limits
from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import MysqlError
from dejima.frontends.mysql_port.packets import MAX_PAYLOAD_BYTES
from dejima.frontends.mysql_port.results import CHARACTER_SETS, CharacterSet
from dejima.frontends.mysql_port.syntax import LEXICAL_MODES, Lexicon

ISOLATION_LEVELS = ("READ-UNCOMMITTED", "READ-COMMITTED", "REPEATABLE-READ", "SERIALIZABLE")
_ALIASES = {"tx_isolation": "transaction_isolation", "tx_read_only": "transaction_read_only"}
_UTC_PATTERN = re.compile(r"(?i)[+-]?0?0:00|(etc/)?(utc|gmt)")
_SUPPORTED_MODES = LEXICAL_MODES | {
    *("ALLOW_INVALID_DATES", "ANSI", "ERROR_FOR_DIVISION_BY_ZERO", "IGNORE_SPACE", "NO_AUTO_CREATE_USER"),
    *("NO_AUTO_VALUE_ON_ZERO", "NO_DIR_IN_CREATE", "NO_ENGINE_SUBSTITUTION", "NO_ZERO_DATE"),
    *("NO_ZERO_IN_DATE", "ONLY_FULL_GROUP_BY", "REAL_AS_FLOAT", "STRICT_ALL_TABLES", "STRICT_TRANS_TABLES"),
    "TRADITIONAL",
}
_COMBINED_MODES = {
    "ANSI": ("ANSI_QUOTES", "PIPES_AS_CONCAT"),
    "TRADITIONAL": ("NO_ZERO_DATE", "NO_ZERO_IN_DATE", "STRICT_ALL_TABLES", "STRICT_TRANS_TABLES"),
}
_BOOLEANS = {"0": 0, "off": 0, "false": 0, "1": 1, "on": 1, "true": 1}
_SWITCHES = ("autocommit", "transaction_read_only")
_TIMEOUTS = ("innodb_lock_wait_timeout", "max_execution_time", "max_statement_time", "wait_timeout")
_INEFFECTIVE_PATTERN = re.compile(
    "character_set_connection|collation_connection|default_storage_engine|interactive_timeout"
    r"|lock_wait_timeout|net_(read|write)_timeout|session_track_\w+|sql_notes|sql_warnings"
)
"""These concern DDL, warnings or the transport, or else the peer's session makes the choice."""
_FIXED_VALUES: dict[str, VariableValue] = {
    "autocommit": 1,
    "completion_type": "NO_CHAIN",
    "foreign_key_checks": 1,
    "init_connect": "",
    "max_execution_time": 0,
    "max_statement_time": 0,
    "sql_auto_is_null": 0,
    "sql_quote_show_create": 1,
    "sql_safe_updates": 0,
    "sql_select_limit": 2**64 - 1,
    "transaction_read_only": 0,
    "unique_checks": 1,
    "wait_timeout": limits.IDLE_TIMEOUT_SECONDS,
}
"""The initial values that do not follow the server's global ones."""


def find_character_set(name: str) -> CharacterSet:
    if character_set := CHARACTER_SETS.get(name.lower()):
        return character_set
    message = f"the MySQL port does not support the character set {name!r:.40}; use utf8mb4"
    raise MysqlError(errors.UNKNOWN_CHARACTER_SET, message)


class SessionVariables:
    def __init__(self, server: ServerProfile, character_set: CharacterSet) -> None:
        self._server = server
        self._defaults = _FIXED_VALUES | {
            "max_allowed_packet": min(int(server.variables["max_allowed_packet"]), MAX_PAYLOAD_BYTES - 1),
            "transaction_isolation": server.variables.get("transaction_isolation")
            or server.variables["tx_isolation"],
            "character_set_client": character_set.name,
            "character_set_connection": character_set.name,
            "character_set_results": character_set.name,
        }
        if server.is_utc:
            self._defaults["time_zone"] = "+00:00"
        self.assigned_values: dict[str, VariableValue] = {}
        self._derive_values()

    def get_value(self, name: str, *, is_global: bool = False) -> VariableValue:
        name = _ALIASES.get(name, name)
        sources = (
            (self._server.variables, self._defaults)
            if is_global
            else (self.assigned_values, self._defaults, self._server.variables)
        )
        for values in sources:
            if name in values:
                return values[name]
        raise MysqlError(errors.UNKNOWN_VARIABLE, f"Unknown system variable '{name}'")

    def list_values(self, *, is_global: bool) -> list[tuple[str, str]]:
        """Return the rows of SHOW VARIABLES."""
        rows = []
        for name in sorted(self._server.variables):
            value = self.get_value(name, is_global=is_global)
            rows.append((name, ("ON" if value else "OFF") if name in self._server.switches else str(value)))
        return rows

    def assign_values(self, values: list[tuple[str, VariableValue | None]]) -> "SessionVariables":
        """Return a copy with `values`, in which None restores a default."""
        result = copy.copy(self)
        result.assigned_values = self.assigned_values.copy()
        for name, value in values:
            name = _ALIASES.get(name, name)
            self.get_value(name)
            if value is None:
                result.assigned_values.pop(name, None)
            else:
                result.assigned_values[name] = self._normalize_value(name, value)
        result._derive_values()
        return result

    def check_defaults(self) -> None:
        """Refuse to use tables while a default of the server is in effect that the peer would not honor."""
        if self._unsupported_default:
            raise errors.build_unsupported_error(*self._unsupported_default)

    def _derive_values(self) -> None:
        self.is_autocommit = bool(self.get_value("autocommit"))
        self.sql_modes = set(filter(None, str(self.get_value("sql_mode")).split(",")))
        self.result_character_set = find_character_set(str(self.get_value("character_set_results")))
        character_set = find_character_set(str(self.get_value("character_set_client")))
        self.lexicon = Lexicon(",".join(sorted(self.sql_modes & LEXICAL_MODES)), character_set, self._server)
        self.server_modes = ",".join(sorted(self.sql_modes.intersection(CLIENT_MODES)))
        self.idle_timeout_seconds = float(self.get_value("wait_timeout"))
        self.max_row_count = int(self.get_value("sql_select_limit"))
        self.has_timeouts = not self.assigned_values.keys().isdisjoint(_TIMEOUTS)
        milliseconds, seconds = (
            float(self.get_value(f"max_{each}_time")) for each in ("execution", "statement")
        )
        self.statement_timeout_seconds = (
            min(seconds or milliseconds / 1000, limits.MAX_TIMEOUT_MS / 1000) or None
        )
        lock_timeout = self.assigned_values.get("innodb_lock_wait_timeout")
        self.lock_timeout_seconds = None if lock_timeout is None else float(lock_timeout)
        self._unsupported_default = None
        if modes := self.sql_modes - _SUPPORTED_MODES:
            self._unsupported_default = f"the server's sql_mode {min(modes)}", "set another sql_mode first"
        if (time_zone := self.get_value("time_zone")) != "+00:00":
            construct = f"the server's time_zone={time_zone!r}, which is not UTC"
            self._unsupported_default = construct, "run SET time_zone = '+00:00' on each connection"

    def _normalize_value(self, name: str, value: VariableValue) -> VariableValue:
        text, current = str(value), self.get_value(name)
        if name in _SWITCHES and text.lower() in _BOOLEANS:
            return _BOOLEANS[text.lower()]
        if name in _TIMEOUTS and re.fullmatch(r"[0-9]{1,12}(\.[0-9]{1,6})?", text):
            number = float(text) if "." in text else int(text)
            return min(number, limits.IDLE_TIMEOUT_SECONDS) if name == "wait_timeout" else number
        if name == "sql_select_limit" and re.fullmatch("[0-9]{1,20}", text):
            return int(text)
        if name in ("character_set_client", "character_set_results"):
            return find_character_set(text).name
        if name == "transaction_isolation" and text.upper() in ISOLATION_LEVELS:
            return text.upper()
        if name == "time_zone" and (
            _UTC_PATTERN.fullmatch(text) or (text.upper() == "SYSTEM" and self._server.is_system_utc)
        ):
            return "+00:00"
        if name == "sql_mode":
            modes = set(filter(None, text.upper().replace(" ", "").split(",")))
            if modes <= _SUPPORTED_MODES:
                return ",".join(sorted(modes.union(*(_COMBINED_MODES.get(each, ()) for each in modes))))
        elif _INEFFECTIVE_PATTERN.fullmatch(name) and len(text) <= 1024:
            return value
        elif name != "time_zone" and (
            text.lower() == str(current).lower() or _BOOLEANS.get(text.lower()) == current
        ):
            return current
        supported = "only UTC" if name == "time_zone" else f"the present value is {current!r}"
        raise MysqlError(
            errors.WRONG_VALUE, f"the MySQL port does not support {name}={text!r:.200}; {supported}"
        )
