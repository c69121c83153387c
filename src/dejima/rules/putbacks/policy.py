"""The `policy` table of a share, which selects among the valid translations of a derived putback."""

import json

from dejima.errors import ConfigurationError


class NotDerivableError(Exception):
    """An operation has no derived translation, so it is rejected. The message gives the reason."""


def format_policy_line(name: str, value: str) -> str:
    """Return the line of peer.toml that sets policy `name` to `value`."""
    key = name if name.isidentifier() else json.dumps(name, ensure_ascii=False)
    return f"policy.{key} = {json.dumps(value, ensure_ascii=False)}"


def _format_choices(name: str, choices: dict[str, str]) -> str:
    return "".join(
        f"\n    {format_policy_line(name, value)}  # {effect}" for value, effect in choices.items()
    )


class Policy:
    """Reads policy values, and collects a note for each decision that the member left to a default."""

    def __init__(self, values: dict[str, str], file: str, key: str) -> None:
        self.notes: list[str] = []
        self.rejections: dict[str, str] = {}
        """By effect, the notes on changes that have no translation."""
        self._values = values
        self._file = file
        self._key = key
        self._applicable_names: set[str] = set()

    def add_note(self, note: str) -> None:
        if note not in self.notes:
            self.notes.append(note)

    def add_rejection(self, effect: str, error: NotDerivableError) -> None:
        self.rejections[effect] = f"{effect}, because {error}"
        self.add_note(self.rejections[effect])

    def get_value(self, name: str) -> str | None:
        self._applicable_names.add(name)
        return self._values.get(name)

    def select_choice(self, name: str, subject: str, choices: dict[str, str], default: str | None) -> str:
        """Return the declared key of `choices` (value: effect), or `default`. Raise without either."""
        value = self.get_value(name)
        lines = _format_choices(name, choices)
        if value is not None and value not in choices:
            cause = f"{value!r} is not a valid translation of {subject}"
            raise ConfigurationError(
                self._file, f"{self._key}.{name}", cause, f"use one of these lines:{lines}"
            )
        if value is not None:
            return value
        if default is None:
            cause = f"{subject} has several valid translations"
            raise ConfigurationError(
                self._file, self._key, cause, f"add one of these lines to the share:{lines}"
            )
        if len(choices) > 1:
            self.add_note(f'{subject} uses the default "{default}". The choices are:{lines}')
        return default

    def check_unused_names(self) -> None:
        """Raise an error for a declared name that no derivation has read."""
        for name in self._values:
            if name not in self._applicable_names:
                names = ", ".join(sorted(self._applicable_names))
                fix = f"remove it, or use one of {names}" if names else "remove it"
                cause = "this policy applies to no derived putback of the share"
                raise ConfigurationError(self._file, f"{self._key}.{name}", cause, fix)
