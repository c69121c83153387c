"""Checks that an alliance uses only the keys of its protocol level."""

from collections.abc import Iterator, Mapping

from dejima.config.levels import KEY_LEVELS
from dejima.config.model import Alliance, Group
from dejima.errors import ConfigurationError


def list_gated_keys(alliance: Alliance, groups: Mapping[str, Group]) -> Iterator[tuple[str, str]]:
    """Yield the path prefix and the name of each key in `KEY_LEVELS` that `alliance` uses in `groups`."""
    for name, group in groups.items():
        for key, tables in (
            ("writers", group.writers),
            ("suspendable", group.suspendable),
            ("receipts", group.receipts),
        ):
            yield from ((f"groups.{name}.tables.{table}.", key) for table in tables)
        if group.has_standing_consent:
            yield f"groups.{name}.", "join_policy"
    if alliance.suspension is not None:
        yield "", "suspension"


def check_gated_keys(file: str, alliance: Alliance, groups: Mapping[str, Group], level: int) -> None:
    """Raise `ConfigurationError` if `alliance` or its `groups` use a key that needs more than `level`."""
    for prefix, key in list_gated_keys(alliance, groups):
        if (required_level := KEY_LEVELS[key]) > level:
            raise ConfigurationError(
                file,
                prefix + key,
                f"the key needs protocol_level={required_level}, and the level in effect is {level}",
                f"remove it until `dejima alliance publish` has raised protocol_level to {required_level}",
            )
