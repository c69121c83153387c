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
    from dejima.config.model import Group

MIN_PROTOCOL_LEVEL = 3
MAX_PROTOCOL_LEVEL = 4
DEFAULT_PROTOCOL_LEVEL = 4
"""Of an alliance.toml without the key. It must not follow `MAX_PROTOCOL_LEVEL` in later releases, because
a node that joins such an alliance later needs the level with which the others began."""

KEY_LEVELS = {"writers": 4}


def list_gated_keys(groups: Mapping[str, "Group"]) -> Iterator[tuple[str, str]]:
    """Yield the path of the TOML table and the name of each key in `KEY_LEVELS` that `groups` use."""
    for name, group in groups.items():
        for table in group.writers:
            yield f"groups.{name}.tables.{table}", "writers"


def check_gated_keys(file: str, groups: Mapping[str, "Group"], level: int) -> None:
    """Raise `ConfigurationError` if `groups` use a key that needs more than `level`."""
    for path, key in list_gated_keys(groups):
        if (required_level := KEY_LEVELS[key]) > level:
            raise ConfigurationError(
                file,
                f"{path}.{key}",
                f"the key needs protocol_level={required_level}, and the level in effect is {level}",
                f"remove it until `dejima alliance publish` has raised protocol_level to {required_level}",
            )
