"""The run-time parameters of a connection. A value that the peer would not honor is refused."""

import re
from typing import NamedTuple

from pygwire.messages import ParameterStatus

from dejima.frontends import limits
from dejima.frontends.context import InvalidRequestError, decode_idempotency_key
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError

IDEMPOTENCY_KEY = "dejima.idempotency_key"
LAST_TRANSACTION_ID = "dejima.last_transaction_id"
SERVER_VERSION = "15.0 (Dejima)"
ANY_VALUE = ".{0,1024}"
NO_VALUE = "(?!)"
DURATION = r"([0-9]{1,10}) ?(ms|s|min|h|)"
BOOLEAN = "on|off|true|false"
ISOLATION_LEVEL = "serializable|repeatable read|read (un)?committed"
TRANSACTION_MODES = ("transaction_isolation", "transaction_read_only")
"""These last for one transaction. While one is empty, the parameter with the prefix default_ applies."""
UNIT_MILLISECONDS = {"": 1, "ms": 1, "s": 1000, "min": 60_000, "h": 3_600_000}


class Parameter(NamedTuple):
    default: str
    pattern: str = NO_VALUE
    """The values that SET accepts."""
    is_constant: bool = False
    """Every accepted value is a spelling of the default."""


PARAMETERS = {
    "application_name": Parameter("", ANY_VALUE),
    "bytea_output": Parameter("hex", "hex"),
    "client_encoding": Parameter("UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?", is_constant=True),
    "client_min_messages": Parameter("notice", ANY_VALUE),
    "datestyle": Parameter("ISO, MDY", "iso(, ?mdy)?", is_constant=True),
    "default_transaction_isolation": Parameter("read committed", ISOLATION_LEVEL),
    "default_transaction_read_only": Parameter("off", BOOLEAN),
    "extra_float_digits": Parameter("1", "[1-3]"),
    "idle_in_transaction_session_timeout": Parameter("0", "0"),
    "in_hot_standby": Parameter("off"),
    "integer_datetimes": Parameter("on"),
    "intervalstyle": Parameter("postgres", "postgres"),
    "jit": Parameter("off", ANY_VALUE),
    "lock_timeout": Parameter("0", DURATION),
    "max_identifier_length": Parameter("63"),
    "search_path": Parameter("public", r'("\$user", ?)?("?public"?|main)', is_constant=True),
    "server_encoding": Parameter("UTF8"),
    "server_version": Parameter(SERVER_VERSION),
    "server_version_num": Parameter("150000"),
    "standard_conforming_strings": Parameter("on", "on|true", is_constant=True),
    "statement_timeout": Parameter("30s", DURATION),
    "timezone": Parameter("UTC", "(etc/)?(utc|gmt)|[+-]?00?(:00)?", is_constant=True),
    "transaction_isolation": Parameter("", ISOLATION_LEVEL),
    "transaction_read_only": Parameter("", BOOLEAN),
    IDEMPOTENCY_KEY: Parameter("", ANY_VALUE),
    LAST_TRANSACTION_ID: Parameter(""),
}
REPORTED_NAMES = (
    *("application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby"),
    *("integer_datetimes", "IntervalStyle", "server_encoding", "server_version"),
    *("standard_conforming_strings", "TimeZone"),
)


class SettingValues(NamedTuple):
    """An immutable state of the parameters, which a rollback restores."""

    current: dict[str, str]
    after_commit: dict[str, str]
    """Without the effects of SET LOCAL."""


class Settings:
    def __init__(self, startup_values: dict[str, str]) -> None:
        defaults = {name: parameter.default for name, parameter in PARAMETERS.items()}
        self.values = SettingValues(defaults, defaults)
        self.last_transaction_id = ""
        for name, value in startup_values.items():
            self.set_value(name, value, is_local=False)
        self._initial_values = self.values.after_commit | {IDEMPOTENCY_KEY: ""}
        self._reported_values: dict[str, str] = {}

    @property
    def idempotency_key(self) -> str:
        return self.values.current[IDEMPOTENCY_KEY]

    def get_value(self, name: str) -> str:
        if (name := name.lower()) not in PARAMETERS:
            raise SqlError(errors.UNDEFINED_OBJECT, f"unsupported configuration parameter {name!r}")
        return self.last_transaction_id if name == LAST_TRANSACTION_ID else self.values.current[name]

    def get_mode(self, name: str) -> str:
        """Return the requested value of one of `TRANSACTION_MODES`."""
        return self.values.current[name] or self.values.current[f"default_{name}"]

    def get_seconds(self, name: str) -> float:
        """Return the value of a timeout."""
        match = re.fullmatch(DURATION, self.values.current[name])
        assert match is not None
        return min(int(match[1]) * UNIT_MILLISECONDS[match[2]], limits.MAX_TIMEOUT_MS) / 1000

    def set_value(self, name: str, value: str | None, *, is_local: bool) -> None:
        """A `value` of None restores the value at start-up."""
        self.get_value(name)
        name = name.lower()
        value = self._initial_values[name] if value is None else _normalize_value(name, value)
        current, after_commit = self.values
        is_local |= name in TRANSACTION_MODES
        self.values = SettingValues(
            current | {name: value}, after_commit if is_local else after_commit | {name: value}
        )

    def end_transaction(self, values: SettingValues, *, clears_key: bool) -> None:
        """Continue with `values`, without the effects of SET LOCAL."""
        kept = values.after_commit
        if clears_key and kept[IDEMPOTENCY_KEY]:
            kept = kept | {IDEMPOTENCY_KEY: ""}
        self.values = SettingValues(kept, kept)

    def encode_new_statuses(self) -> bytes:
        """Return a ParameterStatus message for each reported parameter that the client does not know yet."""
        previous, current = self._reported_values, self.values.current
        self._reported_values = current
        return b"".join(
            ParameterStatus(name, current[name.lower()]).to_wire()
            for name in (REPORTED_NAMES if current is not previous else ())
            if current[name.lower()] != previous.get(name.lower())
        )


def _normalize_value(name: str, value: str) -> str:
    parameter = PARAMETERS[name]
    if not re.fullmatch(parameter.pattern, value, re.IGNORECASE | re.DOTALL | re.ASCII):
        message = f"{name}={value!r:.100} is not supported; the default is {parameter.default!r}"
        raise SqlError(errors.INVALID_PARAMETER_VALUE, message)
    if name == IDEMPOTENCY_KEY and value:
        try:
            decode_idempotency_key(value.encode())
        except InvalidRequestError as error:
            raise SqlError(errors.INVALID_PARAMETER_VALUE, str(error)) from None
    if parameter.is_constant:
        return parameter.default
    if parameter.pattern == BOOLEAN:
        return "on" if value.lower() in ("on", "true") else "off"
    return value if parameter.pattern == ANY_VALUE else value.lower()
