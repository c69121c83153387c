"""The start-up settings of a backend behind a pooler, which passes on hardly any start-up parameter."""

from collections.abc import Mapping

from dejima.backends.postgresql.schema.triggers import CAPTURE_SETTINGS
from dejima.backends.postgresql.sessions.statements import Kind, SessionStatement
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.sql.text import quote_name, quote_text

_LIST_SETTINGS = ("search_path", "temp_tablespaces")
"""SET would take their text as one item. Only these use set_config, because a query takes a snapshot."""
_ALIASES = {"names": "client_encoding", "time": "timezone"}
_DEFAULT_TIME_ZONES = (["zone", "default"], ["zone", "local"])


class PooledSettings:
    def __init__(self, channel: Channel) -> None:
        self.values: dict[str, str] = {}
        """Empty without a pooler."""
        self._channel = channel

    def find_reset_values(self, statement: SessionStatement) -> dict[str, str]:
        """Return those of `values` that must be applied again after `statement`."""
        if not self.values:
            return {}
        names = {
            _ALIASES.get(name := each.name.strip("'").lower(), name)
            for each in statement.assignments
            if each.value == "default" or list(map(str.lower, each.value_tokens)) in _DEFAULT_TIME_ZONES
        }
        if statement.kind is not Kind.UTILITY:  # Its code may have skipped the RESET.
            return CAPTURE_SETTINGS if names or statement.may_change_session else {}
        return {name: value for name, value in self.values.items() if name in names or "all" in names}

    async def apply_values(self, values: Mapping[str, str], *, is_local: bool = False) -> None:
        """Set client_encoding last, because the calls depend on it."""
        names = sorted(values, key=lambda name: name == "client_encoding")
        await self._channel.run_calls(*(self._build_call(name, values[name], is_local) for name in names))

    def _build_call(self, name: str, value: str, is_local: bool) -> bytes:
        build_call = self._channel.backend.build_call
        if name in _LIST_SETTINGS:
            return build_call(f"SELECT WHERE pg_catalog.set_config($1, $2, {is_local}) IS NULL", name, value)
        literal = quote_text(value.replace("\\", "\\\\"))
        return build_call(f"SET {'LOCAL' if is_local else 'SESSION'} {quote_name(name)} = E{literal}")


def takes_snapshot(values: Mapping[str, str]) -> bool:
    """Return whether `PooledSettings.apply_values` runs a query for `values`."""
    return not values.keys().isdisjoint(_LIST_SETTINGS)
