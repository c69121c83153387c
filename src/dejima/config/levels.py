"""The protocol levels that this release supports, and the keys of alliance.toml that need each.

A level covers everything that one release writes and another reads: messages, log records and digests.
To gate a feature on a level:

- Add its keys to `KEY_LEVELS`, and report their use in `list_gated_keys`. Each key is a field with a default
  value, which encodings omit.
- Give it new message and record types. A field that is appended to a released type would also be sent at
  the lower level.
- If it has no key, make it depend on `Header.protocol_level` within an attempt, and elsewhere on
  `Roster.protocol_level`.
"""

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

from dejima.errors import ConfigurationError

if TYPE_CHECKING:
    from dejima.config.model import Alliance, Group

MIN_PROTOCOL_LEVEL = 3
MAX_PROTOCOL_LEVEL = 4
DEFAULT_PROTOCOL_LEVEL = 4
"""Of an alliance.toml without the key. It must not follow `MAX_PROTOCOL_LEVEL` in later releases, because
a node that joins such an alliance later needs the level with which the others began."""

KEY_LEVELS = {"writers": 4, "suspendable": 4, "suspension": 4}


def list_gated_keys(alliance: "Alliance", groups: Mapping[str, "Group"]) -> Iterator[tuple[str, str]]:
    """Yield the path prefix and the name of each key in `KEY_LEVELS` that `alliance` uses in `groups`."""
    for name, group in groups.items():
        for key, tables in ("writers", group.writers), ("suspendable", group.suspendable):
            yield from ((f"groups.{name}.tables.{table}.", key) for table in tables)
    if alliance.suspension is not None:
        yield "", "suspension"


def check_gated_keys(file: str, alliance: "Alliance", groups: Mapping[str, "Group"], level: int) -> None:
    """Raise `ConfigurationError` if `alliance` or its `groups` use a key that needs more than `level`."""
    for prefix, key in list_gated_keys(alliance, groups):
        if (required_level := KEY_LEVELS[key]) > level:
            raise ConfigurationError(
                file,
                prefix + key,
                f"the key needs protocol_level={required_level}, and the level in effect is {level}",
                f"remove it until `dejima alliance publish` has raised protocol_level to {required_level}",
            )
